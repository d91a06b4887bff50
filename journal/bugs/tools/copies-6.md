# A failing file stopped the backup of another file of its size

**Found** by an independent model that attacked the fixes of this release. The fix of [mirror-17](mirror-17.md) caused it.

**How it showed.** A file with a Latin-1 name had 4,096 bytes, so `samples.db` was never replaced.

**Cause.** A file has no digest, so the size was the only evidence.

**Fix.** A failing file of up to 4 MiB is hashed.

**Cost and limits.** An unreadable or larger file still holds a replacement of its size, until it is repaired or excluded.

**Tests:** `TestFileThatFailsDoesNotStopAnotherOfItsSize`.
