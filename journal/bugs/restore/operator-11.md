# operator-11: an unrestored disk of an earlier release deletes restored objects

Found by an independent model that tested the operator's tools; operator-13 is the same without a purge.

**Symptom.** Three disks were restored from a backup of 0.2.0. When the fourth returned, its floor or its tombstones deleted 100 of 200 restored objects.

**Cause.** 0.2.0 records no cold start, so the disk's table precedes the restored one.

**Fix.** Each disk stores whether it has chosen a boot, and whether it has caught up, under this release. A peer that has caught up did so after everything that a disk of an earlier release has done, so it must know that disk's boot and have a commit cutoff at its floor. Otherwise the disk is no source, does not vote, and keeps its data. A disk of this release is treated alike once Q voting peers lack its last boot, which covers a set that has [adopted the original's table](suspects-4.md).

**Rejected and failed tries.** A prototype compared only the floor, and missed unpurged tombstones. A check that needs voting peers misses the next restart of all nodes. Sync cursors would also accuse a disk whose peers were replaced. The first version skipped the check if the disk had not answered its own call, as while its node starts. Its test failed once for that reason, and now forces that order.

**Tests.** `TestDiskJoinsUnlessItMissedARestore`. Both scripts, and the variant with a recovery, held in 3 of 3 runs.

**Cost and limits.** A disk that was killed between choosing and registering a boot, and that also starts after its set at the upgrade, is refused and must be emptied. A disk that is present before any restored one has caught up is not recognized, nor is the original of a snapshot of running nodes unless it has purged since.

**The floor of such an original.** A model that read `findAuthority` noted that it trusts the floor of any accepted disk. After a snapshot of running nodes the boots match, so the original was accepted. If a fast clock had raised its floor, it deleted writes that the restored set had acknowledged. A disk now also stays out if Q voting peers have no commit cutoff at its floor. Within parity that cannot happen, because a purge stores the cutoff on every member first. `TestFloorOfAnUnrestoredDiskDeletesNothing` fails without this. It was not run on real processes.
