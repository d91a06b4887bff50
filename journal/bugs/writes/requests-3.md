# requests-3: If-Modified-Since gets a stale 304 after a long upload

**Found by** an independent model that tested requests. The fix of [clients-3](../clients/clients-3.md) caused it.

**Symptom.** An object was written, cached and deleted during an upload of its key. The upload then completed with its older time, and a request with the cached date got 304.

**Cause.** The time of an upload is raised above those that the disks remember, and above a tombstone's. After a purge and a restart, neither is left.

**Fix.** If the key is absent and a purge has passed the upload's start, the header also stores when the upload ended. The object counts as modified since any date between the two.
`Last-Modified` stays the start, as on S3. Using the end instead would bring clients-3 back for each long upload of a new key, and noting each delete in the key's uploads would add a scan to every delete.

**Test.** `TestUploadIsModifiedSinceAPurgedObject`, which was an expected failure. The finder's two scripts, and `--restart`, held in 3 of 3 runs.

**Cost.** A date within such an upload gets 200 from `If-Modified-Since`, and 412 from `If-Unmodified-Since`, even if the key had no other object.
