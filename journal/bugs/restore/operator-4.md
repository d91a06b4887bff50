# operator-4: a repeated recovery calls its list complete

Found by an independent model that tested the operator's tools.

**Symptom.** After a recovery with one survivor, the second `recover` called its list complete, although 100 acknowledged objects were gone unlisted.

**Cause.** The disks that the first recovery had filled counted as survivors.

**Fix.** The recovery's fence in its own set holds the time and the survivor counts. Later reports repeat the caveat of the last recovery that had at most P intact survivors.

**Tests.** `TestRepeatedRecoveryClaimsNoMoreThanTheFirst`. The script held in 3 of 3 runs.

**Cost and limits.** Recoveries by earlier releases left no counts. The list itself cannot be completed (W7): a write that reached only the destroyed disks has left no trace anywhere.
