# A manifest appeared before its scope record

**Found** by an independent model's test of 0.4.0.

**How it showed.** A job that ran `diff` as soon as the file appeared compared only the rows. The next night applied the record, so 22 and 35 keys were never reported.

**Cause.** `WriteFile` renamed the manifest first, so that a crash would leave no record rather than a wrong one.

**Fix.** The record comes first. A crash between the two leaves an earlier manifest beside a record whose digests do not match it.

**Test:** `TestManifestAppearsOnlyAfterItsScopeRecord`.
