# `--check --compare-headers` never passed for non-ASCII metadata from MinIO

**Found** by an independent model's test of 0.4.0, twice (also spec-3).

**How it showed.** The last step of the migration reported `different` after any number of runs.

**Cause.** MinIO returns the bytes, and Shardwalk RFC 2047. They also differ in `aws-chunked` and in empty headers.

**Fix.** Both sides are decoded before the comparison, and those two are left out.

**Cost and limits.** One text in UTF-8 and in ISO 8859-1 counts as equal. `Expires: 0`, which MinIO drops, remains a difference.

**Tests:** `TestHeadersAreComparedInAnyFormThatAStoreReturns`.
