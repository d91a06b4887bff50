# operator-9: a refused drive takes over its node at a restart

Found by an independent model that tested the operator's tools.

**Symptom.** A drive that had missed a restore was refused. After a restart its node served that drive, and refused the two current ones.

**Cause.** Among tables that conflict only in a cold start, the first drive's was chosen.

**Fix.** A node with a confirmed table records each refusal in its cache directory. At a start it prefers a table that it has not refused, then the later recovery, then the table of most drives.

**Rejected and failed tries.** A majority alone would select a superseded history if only one drive has the recovery's table.

**Tests.** `TestUnrestoredDriveDoesNotDisplaceTheOthers` fails without the fix, with two and with three drives. The script held in 3 of 3 runs.

**Cost and limits.** Without that record, a stale drive still wins with a later recovery, or as the first of two.
