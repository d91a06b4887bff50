# A directory marker failed every backup to a mount that refuses attributes

**Found** by an independent model that attacked the fixes of this release. The fix of [mirror-15](mirror-15.md) caused it.

**How it showed.** With `bindfs --xattr-ro` or mergerfs's `xattr=noattr`, the key `run/` failed in every run.

**Cause.** Only `ENOTSUP` counted as a lack of attributes.

**Fix.** A run sets an attribute on `.shardwalk`, and reads it back. Only a destination that has it gets markers, and `--check` reads it too. So a backup of 0.4.0 also still passes its check.

**Cost and limits.** Such a mount loses the markers of directories that have files.

**Test:** `TestMarkerIsADirectoryWhereAttributesAreRefused`.
