# admin-11: a drive that a recovery gave up returns

Found by an independent model that tested the operator's tools; admin-10 has the same cause.

**Symptom.** After a recovery without survivors, one old drive was put back. Before the first purge its records spread, and replaced a bucket with 100 acknowledged objects. At any time, its higher boot numbers made all intact disks count as older copies, which took the set down.

**Cause.** Only the floor of a later purge separated the old disks from the recovered set, and boot numbers start again without survivors.

**Fix.** Each disk stores the last recovery that it has joined, and the last that it has finished. Every survivor joins in the registration, before any disk can finish. A disk that has not joined a finished recovery is no source and no survivor. Once the others have a quorum it forgets its boots and cursors, and catches up as a blank disk.

A second recovery may have lost every disk that knows of the first. So each sync mark has its disk's last finished recovery too, and `recover` is refused if a survivor has not joined it. It does not discard that drive, which may be the last with any data.

**Rejected and failed tries.** One field would not do: a survivor that keeps voting finishes no catch-up, and marking survivors alone would condemn the old drives after an abandoned recovery.

**Tests.** `TestGivenUpDiskRevivesNothingAndStopsNoOther` and `TestSecondRecoveryRefusesAGivenUpDisk` fail without their fixes. Both scripts held in 3 of 3 runs.

**Cost and limits.** Two more fields in a disk's state. If all of a set's old drives are put back together, they serve their old state.
If the cache directories are lost too, the second recovery uses the old drive, and its report says that keys may have earlier values: `TestKnownBugSecondRecoveryTrustsAGivenUpDisk`. In a cluster of one set nothing then remains of the first recovery, so the run equals a first one with that survivor.
