# capacity-4: a plan overstated the data during the deletion of foreign keys

The rest of [plans-1](plans-1.md).

**Found by** an independent model that tried to break the fixes of plans, status checks and restores.

**Symptom.** A move was paused while it deleted foreign keys, and the added nodes were stopped. A plan showed about twice the stored bytes.

**Cause.** A disk estimated its share from its first 1,024 objects, and deletes in the same order. It soon took all its bytes for those of its own share.

**Partial fix.** The sample starts where the deletion stands, and counts only for the records that it has yet to visit.

**Rejected.** Using that sample for all records would understate the data once files are gone, and a plan could then overfill a drive.

**Tests.** `TestStoredShareFollowsTheDropOfOutOfRangeKeys` fails without the fix. The script measured 1.98 times the stored bytes in one run before, and 1.28 to 1.35 times in three afterwards. It allowed 1.3, and was expected to fail.

**What remained.** By reading, the estimate is still too high by the deleted bytes that are not collected yet, and after a restart until the deletion has reached its former position.

## The plan says that it is a bound

No estimate can be exact here: the deleted bytes stay on the drive until they are collected. So a plan that could measure only disks with foreign keys prints "at most",
and so do its refusal for lack of space and the progress of its move. Its JSON has `sizes_are_upper_bounds`.

The sample of 1,024 objects could also err downwards, by 3% for one standard error at a split in halves. It now adds three standard errors.

**Rejected.** The disk's bytes over its own share is a bound without any sample, but overstates by the factor of the split, and would refuse plans that fit.

**Tests.** `TestPlanHasSizesWhileEveryReachableDiskHasOutOfRangeKeys` requires the mark and a size that is not too low, and `TestPlanMarksUpperBounds` the text. The script `capacity/4` now requires the same, and holds.

## A healing disk made the size too low

**Found by** a model that read `measureDrives` for other wrong sizes.

**Symptom.** While one replaced disk of a 3 + 1 set rebuilt its shards, a plan in the simulation showed 20.6 MB for 27.3 MB. Such a plan could overfill a drive.

**Cause.** A disk counted once it had all records, long before it had their shards.

**Fix.** A disk that lacks the payloads of over 1% of its records is not measured. A rule of "any missing payload" could leave no disk to measure under a write load.

**Test.** `TestPlanIgnoresTheSizeOfAHealingDisk` fails without the fix.
