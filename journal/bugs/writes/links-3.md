# The removal of an old version made a running copy fail

Found by an independent model's test of the fix for [races-4](races-4.md), before any release.

## How it showed

A copy of 400 MiB onto a deleted key got 503 in 6 of 6 runs, when an older version of that key was removed meanwhile.

## Cause

Every removal from a deleted key commits the head, and so had begun to overtake slow writes.

## Fix

Only the removal of the newest version does. No abandoned write can undo another.

## Test

`TestRemovalOfAnOlderVersionOvertakesNoWrite`.

## Cost

None.
