# rejoins-6: machines with late empty drives take the names of added nodes

Found by an independent model that tested the fixes of recoveries and renames. 0.3.0 did not show it.

**Symptom.** Four added nodes started on new hosts, and their empty drives were mounted 3 s later. After a restart the table had the new names. The former machines, which had all the data, then exited, and 25 to 40 of 40 GETs got 503.

**Cause.** A node whose drives are offline adopts any table, and stored it on the empty drive. At the next start that table passed as the proof of a rename. The fix of [recovery-1](recovery-1.md) covered only a drive that has a table with the node's entry.

**Fix.** While the table has another name than the cluster file, a drive without the node's entry is refused, unless another drive of the node has had such a name. At the next start the node exits, as it does if the empty drives are present from the beginning.

**Tests.** `TestLateEmptyDriveGetsNoProofOfARename` fails without the fix. The script `rejoins/6` held in 3 of 3 runs.

**Cost.** By reading: if a renamed node has only late drives, and an empty one appears first, that is refused [until a used one has opened](tentative-3.md).
