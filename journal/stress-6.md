# stress-6: concurrent batch deletes all timed out, and blamed the disks (C5)

**Found by** an independent model that tested overload. On very slow drives, none of 48 batches completed, and thousands of keys got "Too few disks answered".

**Cause.** The batches shared one queue and advanced together. After the timeout their keys were still admitted, and the expired context looked like a lost quorum.

**Fix.** No key is admitted after 45 s, and those in progress get 10 s more. The oldest batch's keys are admitted first. That order alone completed no batch in the script, because eight batches
of 64 keys fit into the pool. So a batch whose keys succeed slowly raises its concurrency, up to 256.

**Tests.** `TestOldestBatchDeletesCompleteOnASlowCluster`, whose first form completed no batch without the fix, and `TestBatchKeyIsNotAdmittedAfterTheTimeout`.
In two runs of the script on a loaded machine, 2 and 3 of 49 batches completed, and no key got `ServiceUnavailable`. The script still exits with 1: it expects half of the batches, which those drives cannot delete in 45 s.

**Cost.** A batch can take 55 s. The keys of batches are exempt from the cut of standing queues.

**Later runs.** On a loaded machine, 2 of 49, 2 of 49 and 5 of 52 batches completed. In one of those runs 510 keys got `ServiceUnavailable`, which was not traced.
Half of the batches are 24,000 keys, which take 133 s at the 180 deletes a second of those drives, so no order of admission meets the script's bound within the documented 55 s.
