# `undelete` destroyed versions where versioning was suspended

**Found** by an independent model's test of 0.4.0, on MinIO.

**How it showed.** Each copy replaced its key's version `null`. The command printed `restored`, and only then that versioning was not enabled. Two of four versions were gone.

**Cause.** `Run` read the versioning first, but judged it after the copies, so that it could restore what there was.

**Fix.** A bucket whose versioning is not enabled is refused before the listing.

**Test:** `TestSuspendedVersioningIsRefusedBeforeAnyOtherRequest`.
