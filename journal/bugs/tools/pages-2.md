# pages-2: `diff --changed` listed only some rewritten keys

Found by an independent model that tested the fixes of listings. It was a gap in the fix of [W4](W4.md).

## How it showed

After `mv current.csv previous.csv`, the list lacked the rewritten keys near the end.

## Cause

The goroutine that reads `OLD` dropped its stale scope record at the end of the file, while the comparison, which lags behind it, still read that record.

## Fix

The record no longer changes once it is read. The comparison of times uses it even if it turns out to be stale, which can only add keys.

## Tests

`TestChangedListHasAKeyThatWasWrittenAgain` fails without the fix. The script held in 3 of 3 runs.

## Cost

None.
