# volumes-8: a large PUT failed while healthy drives synced it

**Found by** an independent model that tested storage on real file systems.

**Symptom.** On drives of 5 MB/s, a PUT of 1.2 GB got 503 after its whole body had been accepted, and so did every retry.

**Cause.** The shard files went into the page cache, and were synced within a call that had a fixed timeout of 30 s.

**Fix.** That timeout grows by a second for each 256 KiB of new shard files, as the watchdog's does. A rebuild had the same call, and gets the same time.

**Rejected** by reading. A sync after every few megabytes would slow the client down instead of making it wait at the end. But disks whose syncs differ would then be dropped from the upload, and each drop encodes it again.

**Test.** `TestPutWaitsForASyncInProportionToItsSize` fails without the fix. The script held in 3 of 3 runs.

**Cost.** The first version waited as long for hung drives ([sectors-1](sectors-1.md)). The client's own timeout must cover the sync.
