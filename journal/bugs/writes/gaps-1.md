# gaps-1: a re-encode that retried a read leaked its buffer

Found by a model that wrote the tests of open bugs.

## How it showed

One unit of an idle gateway's download budget stayed in use. The fix of [drives-2](drives-2.md) had caused this.

## Cause

`defer reader.Close()` bound the first embedded reader, which a retry replaces.

## Fix

`reencodeReader` has its own `Close`.

## Tests

`TestRetriedReencodeReleasesItsReader`, which fails without the fix.

## Cost

None.
