# requests-6: a `diff` that could not open one list kept another

Found by an independent model that tested the fixes of requests.

## How it showed

With `--added` in a missing directory, the earlier deletion list usually stayed.

## Cause

`openLists` returned at its first error.

## Fix

It opens every list, and joins the errors.

## Tests

`TestFailedDiffLeavesNoEarlierList`. The finder's script held in 3 of 3 runs.

## Cost

None.
