# ordering-5: a slow small PUT is older than the object that it replaces

**Found by** an independent model that tested the order of writes. The fix of [rewrites-1](rewrites-1.md) caused it behind nginx. A direct PUT has had it since the fix of [clients-3](../clients/clients-3.md).

**Symptom.** Another client wrote the key during the upload, and the nodes restarted, or deleted 60,000 other keys. `If-Modified-Since` then gave 304 for changed content.

**Cause.** A small write raised its time only from the disks' memory of the key.

**Fix.** A small write that began a second ago reads the record first, as large ones do. The first fix did so only for one that nginx had buffered.

**Test.** `TestSmallBufferedUploadIsNewerThanAnObjectThatTheDisksHaveForgotten` and its twin for a slow upload fail without the fix. Both scripts, rewrites-8, held in 3 of 3 runs.

**Cost.** One more read for such a write.
