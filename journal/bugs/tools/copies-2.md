# After a log rotation, the only copy of the growing file was replaced

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** `run.log.1` was skipped, and 28 bytes replaced the 32 MiB of `run.log`.

**Cause.** The guard of [mirror-17](mirror-17.md) knew only sizes and digests.

**Fix.** A larger file counts as that content if the first 64 KiB are equal. Holding every replacement while a larger file is skipped would let one busy log stop a backup. The state has only a hash of the inode, so it cannot tell.

**Cost and limits.** One ranged read for a replacement of at least 64 KiB beside a larger copy. A smaller log is not recognized.

**Tests:** `TestRotatedFileThatStillGrowsKeepsItsFormerName`, `TestRotatedFileThatHasGrownKeepsItsFormerNameIfItsCopyFails`.
