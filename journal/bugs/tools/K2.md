# K1 and K2: keys that are written at the end of an exact pass

**Found** by a model that reviewed the exact pass.

**How it showed.** An object that was renamed within the last two calls had both names (K2). With a filter by size or time, a key that got a selected and then a rejected object within them had no row (K1), and was not always marked.

**Cause.** The groups answer at different times, so a key that the second read names has no known state at the final instant.

**Fix.** A second read that names at most 16 keys counts as a first read, and is repeated up to 15 times within a second. One that names none makes the pass a true snapshot, with any filter. A key whose last object the filter rejects always stays marked as undecided, and `ls` prints the number of undecided keys.

Passes that had an undecided key, of 60 that alternated with the earlier build. Four nodes at 3+1 and the clients shared 5 cores, the bucket had 1,000 other keys, and every write belonged to a rename.

| writes a second | before | after | median time of `ls`, before and after | slowest |
| --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 25, 25 ms | 33, 33 ms |
| 77 | 4 | 0 | 28, 28 ms | 48, 42 ms |
| 295 | 21 | 0 | 38, 39 ms | 66, 92 ms |
| 1,006 | 42 | 0 | 53, 56 ms | 108, 125 ms |

**Test.** `TestFewWritesAtTheEndOfAPassLeaveNoKeyUndecided` and `TestKeyWithARejectedObjectAtTheEndOfAPassIsUndecided` fail without their parts. The two tests of undecided keys now also write 17 other keys, so that the read is not repeated; they assert what they did.

**Cost.** Up to 15 more pairs of calls at the end of a pass with few writes. A busy prefix names more than 16 keys, and pays nothing.

**What remains** is a prefix that is never quiet for two calls (`TestKnownBugRenameAtTheEndOfABusyPassKeepsEveryName` and `TestKnownBugFilterHidesAnObjectAtTheEndOfABusyPass`). These options were rejected by reading:

| option | verdict |
| --- | --- |
| Stop the prefix's writes for the last read. | 200 jobs would stop them all the time. It would not end the double bill either: between its PUT and its DELETE, a renamed object has both names. |
| Give an undecided key the row of its rejected object. | A list by `--modified-before`, made for deleting, would get the key that has just been written. |
| Keep every object of an undecided key until the filter has run. | The client does. The feed keeps only a key's latest object, and a history there has no bound. |
| Call such a pass not exact. | It would lose its changes, and so miss renames anywhere in the pass. |
| Add `--require-exact`. | An option, and no fix. The record and `ls` give the count. |
