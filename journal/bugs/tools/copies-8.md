# Another user's private state failed a sync of its parent

**Found** by an independent model that attacked the fixes of this release. The fix of [spec-7](spec-7.md) caused it.

**How it showed.** `results/.shardwalk/` was an unreadable directory.

**Cause.** Only the files in a nested state were left out.

**Fix.** An unreadable directory of that name is skipped, and protects the names under it.

**Cost and limits.** None.

**Tests:** `TestStateOfASubdirectoryIsNeitherCopiedNorDeleted`.
