# After a power loss, `sync` never aborted its open uploads

**Found** by an independent model's test of 0.4.0.

**How it showed.** Four uploads remained after two successful runs.

**Cause.** Their records were not synced, and had 0 bytes afterwards. Failures to write them were ignored.

**Fix.** A record and its directory are synced before the upload is created, and the record again with the id. If that fails, the key fails, and the upload is aborted.

**Cost and limits.** Three syncs for each multipart object.

**Tests:** `TestUploadThatCannotBeRecordedDoesNotStayOpen`. Only the script cuts the power.
