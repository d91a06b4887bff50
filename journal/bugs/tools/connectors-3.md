# connectors-3: `**` did not always span segments

Found by an independent model that tested the connectors.

## How it showed

`--include 'p001/**.vcf'` omitted nested keys, `tmp/**` matched `tmp`, and `[!0-9]` matched a slash.

## Cause

The doublestar library has the rules of file paths, which are not those of the manual.

## Fix

`translatePattern` converts a pattern to a regular expression. doublestar still checks the syntax, and interprets the filters in scope records of version 1, because those manifests lack exactly what it left out.

## Rejected and failed attempts

Refusing a `**` inside a segment would break the documented spelling.

## Tests

`TestOnlyDoubleStarSpansSegments`. It fails without the fix. The finder's script held in 3 of 3 runs. A fuzzer ran 39,000 patterns without a panic.

## Cost

A job with such a pattern now gets the keys that the manual promised. The matcher's speed was not measured.
