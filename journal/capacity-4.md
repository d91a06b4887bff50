# capacity-4: a plan overstated the data during the deletion of foreign keys (open)

The rest of [plans-1](plans-1.md).

**Found by** an independent model that tried to break the fixes of plans, status checks and restores.

**Symptom.** A move was paused while it deleted foreign keys, and the added nodes were stopped. A plan showed about twice the stored bytes.

**Cause.** A disk estimated its share from its first 1,024 objects, and deletes in the same order. It soon took all its bytes for those of its own share.

**Partial fix.** The sample starts where the deletion stands, and counts only for the records that it has yet to visit.

**Rejected.** Using that sample for all records would understate the data once files are gone, and a plan could then overfill a drive.

**Tests.** `TestStoredShareFollowsTheDropOfForeignKeys` fails without the fix. The script measured 1.98 times the stored bytes in one run before, and 1.28 to 1.35 times in three afterwards. It allows 1.3, and is expected to fail.

**What remains.** By reading, the estimate is still too high by the deleted bytes that are not collected yet, and after a restart until the deletion has reached its former position.
