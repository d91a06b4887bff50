# `sync --delete` deleted its own source through a union or a caching mount

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** The source was a directory of the destination, reached through mergerfs or `rclone mount`. The run removed it, with status 0.

**Cause.** I had taken a [probe](field-6.md) that is not seen for proof of separate sides. mergerfs creates it on another branch, and rclone answers from its cache.

**Fix.** If a side is not local, nothing is deleted while an extra `P/N` has the size and the times of the source's `N`. No copy of a sync has those: its modification time is in whole milliseconds, and its change time is its own.

**Cost and limits.** A `stat` for each segment of each extra. The copies of that run are made before the refusal. Such a mount is not detected if it has only coarse times, or if the destination lies within the source.

**Tests:** `TestOverlapThatHidesItsProbesDeletesNothing`; `TestFileThatMovesUpOnARemoteMountIsNoOverlap` guards the other direction.
