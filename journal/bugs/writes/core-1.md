# core-1: concurrent creations of one bucket take quadratic time

**Found by** an independent model that tested the core.

**Symptom.** 500 concurrent CreateBucket requests for one name took 41 s to over 60 s. DeleteBucket behaved alike.

**Cause.** After the decision, every proposer wrote a tombstone for every ballot that it had seen.

**Fix.** Only a proposer that wrote the decision deletes the ballots of others. That applies to every consensus sequence: buckets, placement tables and uploads.
With that alone, the slowest of 500 requests still took 19 s on a busy machine. A gateway's requests therefore also share one proposal for each slot of a bucket.

**Test.** `TestConcurrentCreationsTakeLinearWork` in `internal/store/bucket` counts the writes of 100 gateways: about 620, and 17,391 without the fix.

The finder's script held in 3 of 3 runs.

**Cost.** None.
