# shards-1: a scrub skipped objects that were archived while it ran

Also procedures-1.

**Found by** an independent model's test of 0.4.0.

**Symptom.** A key with a corrupt shard was overwritten or deleted in a versioned bucket during a scrub. The scrub found nothing, and the replacement of one drive then lost 5 of 8 versions. A completion or a reproposal did the same in any bucket.

**Cause.** The scrub visited keys once, ascending. The files were linked, unread, into a key behind its cursor.

**Fix.** The disk [records its links](../../decisions/disks/linked-shards.md), and every pass ends with them. So does the search of `recover` and `restore`, which had the same gap. The runbook now also waits for the rebuilds that a scrub has started.

**Tests** that fail on 0.4.0: `TestScrubCoversLinkedShards` (all but its promotion), `TestSearchForLostObjectsCoversLinkedShards`, `TestBitRotSeeds`. Both scripts held in 3 of 3 runs.

**Cost.** A new keyspace, three methods of RPC protocol 7, and one more read of what is linked during a pass. The decision has the wrong guesses.
