# `sync --delete` deleted its own source through a union or a caching mount

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** The source was a directory of the destination, reached through mergerfs or `rclone mount`. The run removed it, with status 0.

**Cause.** I had taken a [probe](field-6.md) that is not seen for proof of separate sides. mergerfs creates it on another branch, and rclone answers from its cache.

**Fix.** If a side is not local, nothing is deleted while an extra `P/N` has the size and the times of the source's `N`, and `P` has most of the source's entries.
The first version demanded precise times and a single link instead of those entries. The same tester showed that it missed hard links and whole seconds (rechecks-8), and refused a directory that had moved up in a mirror seeded by `cp -a` (rechecks-9).

**Cost and limits.** A `stat` for each segment of each extra. The copies of that run are made before the refusal. On FUSE, a separate copy of the whole source in a subdirectory, with its times, is refused too, until it is deleted or excluded.
A destination within the source is not detected through such a mount.

**Tests:** `TestOverlapThatHidesItsProbesDeletesNothing`, `TestFileTimesShowAnOverlapOnlyUnderTheEntriesOfTheSource`; `TestFileThatMovesUpOnARemoteMountIsNoOverlap` guards the other direction.
