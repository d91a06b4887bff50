# recheck-2: two unrelated rollbacks counted as the restore of a whole set

Found by an independent model that tested the last fixes.

## How it showed

One disk was rolled back, healed and later paused. The other three were then rolled back, and the set served old values.

## Cause

A set ignored its sync marks if all N disks had begun their boots behind them. The exception was meant for a restore of the whole cluster, and had already caused [sequences-3](sequences-3.md).

## Fix

The exception is gone. The documented restore has always emptied the cache directories, so it never needed one. That also ends the case of [suspects-11](suspects-11.md) in which all disks of one set were rolled back and served old data.

Reading the other uses of the flag showed two more gaps:

- A disk that was sealed for a move before it had caught up gave its children a state without the evidence. The seal now stores it.
- A newly formatted disk that restarted before its first vote was judged by the mark of its predecessor. Its first start now clears that mark.

Ending the flag at the coordinator's first step was considered and not built: it leaves a window, and keeps the rollback of a whole set silent.

## Tests

These fail without the fix: `TestOlderCopiesFormNoQuorumWithADiskThatWasOnceRolledBack`, `TestSetThatIsRolledBackAsAWholeServesOnlyWithoutItsSyncMarks`, `TestCopyOfARolledBackDiskIsAnOlderCopy` and `TestFormattedDiskIgnoresTheMarkOfItsPredecessor`. The second replaces a test that required the exception.

## Cost

A restore that keeps the cache directories answers 503 until they are emptied, and `status` says so.
