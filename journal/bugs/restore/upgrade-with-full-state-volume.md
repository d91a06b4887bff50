# An upgrade with a full state volume served rolled-back drives

**Found by** an independent model that tested the [state directory](../../decisions/cluster/state-directory.md). It was never released.

**Symptom.** At 3+1, two drives of 0.3.2 were rolled back, and their nodes' state volumes were full. Release 0.3.2 answered 503. The upgraded nodes returned the overwritten object.

**Cause.** The marks that could not be moved stayed in the cache directory, but the disks read and wrote only those of the state directory. Such a node had no marks until the volume had space.

**Fix.** If the state directory has no mark and cannot take all of them, the node keeps using those in the cache directory until a later start. It deletes the copies that fitted, which would otherwise hide the newer marks then.

**Test.** `TestSyncMarksStayInUseUntilAFullVolumeTakesThem`. The same steps on real processes now get 503 (one run).
