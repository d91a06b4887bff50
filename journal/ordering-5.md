# ordering-5: behind nginx, a slow small PUT is older than the object that it replaces

**Found by** an independent model that tested the order of writes. The fix of [rewrites-1](rewrites-1.md) caused it; no release had it.

**Symptom.** Another client wrote the key during the upload, and the nodes restarted. `If-Modified-Since` then gave 304 for changed content.

**Cause.** A small write raised its time only from the disks' memory of the key.

**Fix.** A small write that was buffered for a second reads the record first, as large ones do.

**Test.** `TestSmallBufferedUploadIsNewerThanAnObjectThatTheDisksHaveForgotten` fails without the fix. The script, rewrites-8, held in 3 of 3 runs.

**Cost and limit.** One more read for such a write. By reading, a slow small PUT without buffering has the same gap if the disks forget its key meanwhile; that was neither run nor fixed.
