# `undelete` restored an object that was deleted before `--since`

**Found** by an independent model's test of 0.4.0.

**How it showed.** A second DELETE of a key that had long been deleted fell into the interval, and the object came back.

**Cause.** Any marker in the interval selected the next version, past all older markers.

**Fix.** Only the marker directly above a version has deleted it, so that one must be in the interval. Otherwise the outcome is `no-version`.

Two neighbors from the same report: a repeated `--since 10m` silently moved its interval, so the command now prints the times to repeat and the manual uses them; and interrupted copies no longer count as `failed`.

**Test:** "undelete after two deletes" in `TestToolsOnVersionedBuckets`.
