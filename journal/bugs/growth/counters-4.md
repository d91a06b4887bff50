# counters-4: `cluster wait` returned before moved shard files were deleted

**Found by** an independent model that tried to break the fixes of plans and status checks.

**Symptom.** Directly after `cluster wait`, a plan showed 828 to 923 MB in use instead of 608 MB, and up to 7 of 10 PUTs got 507.

**Cause.** `reclaimSpace` waited until the files of the foreign keys had expired. Another loop deletes them, at its next tick. The disk cleared `HasForeignKeys` before that, so the parent's files counted for the child's share.
After a restart during the deletion it did not wait for the earlier boot's files at all.

**Fix.** The disk keeps the latest deadline of those files, and of the leftovers that it finds after a start. `reclaimSpace` waits for the end of a collection that began after that deadline, and was not held back for lease renewals.

That was not enough. A `cluster balance` directly after the wait still found "room for 0 B" on a drive with 42% in use, in 1 of 3 runs, because disks read their free space only every 400 ms.
`reclaimSpace` and each plan now read it themselves.

**Rejected.** Waiting until each file is gone. A download renews its lease, so one slow client could hold up the move without a limit.

**Tests.** `TestDropOfOutOfRangeKeysWaitsForTheirShardFiles`, `TestDropOfOutOfRangeKeysWaitsForTheFilesOfAnEarlierBoot`, `TestDropOfOutOfRangeKeysMeasuresTheFreedSpace` and `TestPlanSeesSpaceThatWasJustFreed` fail without the fix. The script held in 3 of 3 runs.

**Cost.** The wait ends later by up to one tick of 1.6 s and the time of the deletions. After a restart it also includes the search for leftovers and their grace period of 20 s.

**What remains.** By reading, the other disks of a drive still learn of the freed space at their next health check, so they can refuse PUTs for 400 ms more, as after any delete.
