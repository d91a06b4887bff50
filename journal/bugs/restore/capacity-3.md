# capacity-3: shard files that were restored in place were not synced

The rest of [backups-4](backups-4.md).

**Found by** an independent model that tried to break the fixes of plans, status checks and restores.

**Symptom.** Truncated shard files of two stopped disks were restored with `rsync --inplace`, against the manual. The cluster was healthy, and a power loss 3 s after the copy lost 5 of 10 restored objects again.

**Cause.** Such a copy changes no directory and no file of the index, so the disk saw no reason to sync.

**Fix.** A disk whose path is the root of a whole file system syncs it at its first open after each start of the node. Only the node writes there, so the delay that ruled out a general `syncfs` does not arise. A failure is only logged, because nothing shows that a copy exists.

**Tests.** `TestShardFileRestoredInPlaceSurvivesAPowerLoss`, on real ext4, fails without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3.

**Cost.** One `syncfs` for each such drive and start; its duration was not measured.

**capacity-3b.** A disk in a subdirectory of its file system, or on a bind mount of one, still needed a `sync` after such a copy. [histories-3](../disks/histories-3.md) has the scan that replaced this fix in 0.4.0, and its limit.
