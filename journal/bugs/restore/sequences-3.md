# sequences-3: a paused disk made a set ignore three rolled-back disks

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

At 3+1, three disks were rolled back while the fourth was paused. The set then served overwritten values, and was healthy.

## Cause

A set counted as restored as a whole if each disk was rolled back or voting. A paused disk votes too.

## Fix

A disk reports for its whole boot that it began as rolled back. A whole restore needs that of every disk. [recheck-2](recheck-2.md) later removed the exception.

## Tests

`TestOlderCopiesFormNoQuorumWithAPausedDisk`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

None measured.
