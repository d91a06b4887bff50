# suspects-8: deletes failed on a full set with a node down

Found by an independent model that tested the suspected bugs. It was known as X6.

**How it showed.** Deletes of tiny objects got 507 after 30 s, with 14 MiB free on each drive.

**Cause.** The disks reserved no more deletes until their tombstones were purged, and the purge waited for the absent disk until `retire_after`.

**Fix.** Once deletes have waited for 8 s, the coordinator retires the disks that a quorum cannot reach. It needs the same votes and healthy disks as `disk retire`.

**Tried and rejected.** The prototype retired at once. The delay spares a node that merely restarts.

**Tests.** `TestDeleteOnAFullSetDoesNotWaitForAnAbsentDisk` fails without the fix. It also checks that nothing is retired while no delete waits.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** Such a disk compares all records when it returns.
