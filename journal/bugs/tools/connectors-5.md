# connectors-5: `diff` misspelled the keys of a converted manifest

Found by an independent model that tested the connectors.

## How it showed

A CSV manifest that DuckDB saved as JSON Lines kept the apostrophe before `@eaDir/thumbnail`, and `diff` reported the live key as deleted. The other direction removed a literal apostrophe, and turned CRLF into LF.

## Cause

A converted file does not say whether its keys have the CSV format's escapes.

## Fix

Without a valid scope record, a line manifest has an uncertain spelling. If a key that such a conversion can alter is on one side only, `diff` fails and names it. A numeric time, as pandas writes into JSON, is now read as unknown.

## Rejected and failed attempts

The first attempt refused every recordless file with such a key. `FuzzManifestPreservesAnyKey` and `TestDiffOfASavedManifestInEveryFormat` failed, rightly: `diff` must read whatever `ls` writes into a pipe.

## Tests

`TestDiffRefusesKeysThatAConversionMisspelled`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

An honest addition or deletion of a key such as `'=x` is refused if the manifest has no record. If a literal `'=x` was converted to CSV and then deleted, the deletion is reported as `=x`: that file equals an honest manifest of `=x`.
