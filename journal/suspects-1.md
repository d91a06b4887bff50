# suspects-1: a repeated promise deleted a shard of an acknowledged object

**Found by** an independent model that tested suspected bugs.

**Symptom.** One disk had only the prepare of an acknowledged PUT when two copies of the object onto itself asked it for a promise. The loss of one drive then destroyed the object.

**Cause.** A promise is stored under its own key, with the write id of its source. When the disk had it already, `storeIfNewer` dropped the prepare of that id, as it does for a commit that has lost.

**Fix.** It drops a prepare only if that has the same key.

**Tests.** `TestRepeatedPromiseKeepsThePrepareOfItsSource`. All three scripts held in 3 of 3 runs on the fix.

**Cost.** None.
