# suspects-1: a repeated promise deleted a shard of an acknowledged object

**Found by** an independent model that tested suspected bugs.

**Symptom.** One disk had only the prepare of an acknowledged PUT when two copies of the object onto itself asked it for a promise. The loss of one drive then destroyed the object.

**Cause.** A promise is stored under its own key, with the write id of its source. When the disk had it already, `storeIfNewer` dropped the prepare of that id, as it does for a commit that has lost.

**Fix.** It drops a prepare only if that has the same key.

**Tests.** `TestRepeatedPromiseKeepsThePrepareOfItsSource`. All three scripts held in 3 of 3 runs on the fix.

**The scripts later stopped reaching the case.** A copy now reads its source after 250 ms, and waits for a pending write between its prepare and its promise ([A12](A12.md)). So `1_repeated_promise.py` got a correct 404 and was inconclusive,
and the other two interrupted the copy before its promise: they held in 3 of 3 runs even on a build without the fix. `1_repeated_promise_in_partition.py` now waits for the first promise.
It shows the loss in 3 of 3 runs on that build, and holds in 3 of 3 with the fix. The test above still fails without it.

**Cost.** None.
