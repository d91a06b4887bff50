# The staged copy of a private file was readable

**Found** by an independent model's test of 0.4.0.

**How it showed.** The user `nobody` read a file of mode 0600 under `.shardwalk/staging` throughout its download.

**Cause.** The directories were private only if the source was a directory, and the file's mode was narrowed directly before its rename.

**Fix.** `.shardwalk` and `staging` have the mode 0700, because the state has every file's name too. An existing state loses its other permissions, and keeps its set-group-ID bit, from which the files get their group.

**Cost and limits.** Two users can no longer share a destination. It also caused [copies-8](copies-8.md).

**Tests:** `TestStagedFilesAndTheStateArePrivate`.
