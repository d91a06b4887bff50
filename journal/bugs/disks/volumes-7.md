# volumes-7: brief read errors made a new disk ready without its shards

**Found by** an independent model that tested storage on real file systems.

**Symptom.** One drive failed its reads for 6 s while another healed. The new disk gave up 15 objects for 5 minutes, `--safe-to-stop` approved a third node, and its replacement lost them.

**Cause.** Four passes, about 2 s, made an object unrecoverable, also if only read errors decided that.

**Fix.** The time between attempts now doubles from the loss on. `status` counts the objects that only read errors block, and such a disk adds nothing to `MAY LOSE` or `--safe-to-stop`.

**Rejected.** Keeping the disk `healing` would make a node unready for good after one bad sector during a rebuild at 3+1. A short fixed interval would keep reading a sector that can take its drive offline ([volumes-1](volumes-1.md)).

**Tests.** `TestRebuildResumesSoonAfterTheReadErrorsOfItsSource` and `TestDiskWithUndecidedObjectsGivesNoTolerance`. The script held in 3 of 3 runs.
The second was later seen to fail without the count in `hasAllShards`, and without its use in `--safe-to-stop`. No test of the node noticed if it did not pass the count on; `TestDiskStatusHasTheUndecidedObjects` does.

**Cost.** About nine more attempts at each lost object. While a sector stays bad, `--safe-to-stop` refuses until its object is deleted.
