# stress-6: concurrent batch deletes all timed out, and blamed the disks (C5)

**Found by** an independent model that tested overload. On very slow drives, none of 48 batches completed, and thousands of keys got "Too few disks answered".

**Cause.** The batches shared one queue and advanced together. After the timeout their keys were still admitted, and the expired context looked like a lost quorum.

**Fix.** No key is admitted after 45 s, and those in progress get 10 s more. The oldest batch's keys are admitted first. That order alone completed no batch in the script, because eight batches
of 64 keys fit into the pool. So a batch whose keys succeed slowly raises its concurrency, up to 256.

**Tests.** `TestOldestBatchDeletesCompleteOnASlowCluster`, whose first form completed no batch without the fix, and `TestBatchKeyIsNotAdmittedAfterTheTimeout`.
In two runs of the script on a loaded machine, 2 and 3 of 49 batches completed, and no key got `ServiceUnavailable`. The script still exits with 1: it expects half of the batches, which those drives cannot delete in 45 s.

**Cost.** A batch can take 55 s. The keys of batches are exempt from the cut of standing queues.

**Later runs.** On a loaded machine, 2 of 49, 2 of 49 and 5 of 52 batches completed. In one of those runs 510 keys got `ServiceUnavailable`.
Half of the batches are 24,000 keys, which take 133 s at the 180 deletes a second of those drives, so no order of admission meets the script's bound within the documented 55 s.

**The remaining `ServiceUnavailable`.** The message referred to the node's log, but the errors of single keys were never logged. Each distinct one now is, and that showed three causes.
The script multiplies each drive operation by 3,000, so a few milliseconds without a core become a sync of over 20 s, which fails all 512 keys in progress.

| cause | fix |
| --- | --- |
| A commit and its one retry timed out after 10 s each, although the batch had time left. | A write with a deadline repeats such calls under the same counter, while a quorum of nodes responds. |
| The batch's 55 s ended during a commit, which looked like a lost quorum. | The key gets `SlowDown`, and the message says that it may have been deleted. |
| The lookup of the bucket timed out. This showed only after the other two fixes, for 1 to 3 keys in 3 of 6 runs. | The key repeats the lookup. |

A repeat of the whole delete would have been simpler, but could commit under two versions (I2).
Before the fixes, 3 of 6 runs had 978, 960 and 1 such keys. In three more runs side by side the old build had 798 to 1,026. The new one had none in 6 runs, and completed 0 to 2 batches.
`TestBatchDeleteWaitsForSlowCommitsUntilItsTimeout` and `TestBatchDeleteWaitsForASlowBucketLookup` fail without them. The cost is that keys on hung drives hold their slots for up to 55 s instead of 20 s.
