# Review of copies onto themselves

A reviewer who wrote none of the code read the [promises and reproposals](../decisions/writes/write-order.md#copies-onto-themselves-while-a-disk-is-down), and tried to break them.
It found no wrong answer and no lost write. Every fault was in what a contested key does to the requests and tasks that meet it.

## Faults

Each test failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| After a failed rebuild, healing read the key with a client that had no `ReproposeObject`. A contested key made the node panic. | Healing reads through the object store. | `TestFailedRebuildOfAContestedKeyIsRepeated` |
| Full disks refused the reproposal, so GET and the listing failed. With a disk down, no purge ends that. | It uses the space that is reserved for repairs. | `TestContestedKeyIsReadableOnFullDisks` |
| A disk that awaits a purge refused even the reproposal of a delete. | It passes, as a write-back does. | `TestDiskThatAwaitsAPurgeAcceptsAReproposal` |
| With a disk down, each reader encoded a large object again and cancelled that at its timeout, so retries made no progress. | A node's readers share one attempt, which outlasts them. | `TestReproposalOutlastsItsReaders` |
| Each change of the contested keys copied all of them, in the committer. A move drops foreign records before their promises, which contests every recently copied key. | A copy-on-write B-tree. At 4,000 keys, each allocates 4 to 6 KB instead of 159 to 398 KB. | `TestContestedKeysAllocateLinearMemory` |

Found by reading, and not measured: a merge scanned all contested keys for each record, and an open held the keys of all promises in memory. Both now take one pass.

Wrong guesses:

- **That readers can share the whole resolution.** A new reader then joined a poll whose messages had been lost, and got its error. Only the attempt is shared.
- **That a reproposal starves if only a slow disk has its source.** The script that showed this had dropped the reader's write-back, which otherwise spreads the source first.

Rejected: a reproposal that links `k` shards without encoding. It would be quick, but the absent disk drops its shard of the source when it returns, and one more failure would lose the object (I1).

## What remains

- A page with a contested large object waits for the encoding, and each node with a reader encodes once. If the object exceeds the reserve of full disks, the page fails until the key is written again or the purge runs.
- A contested object that is lost beyond parity fails its page until the first purge after `recover` (`TestLostContestedObjectIsListedAfterARecovery`).
- An open looks up the key of each promise: 3.8 s for a million on a file system in memory, against 0.02 s without them, in one run. Promises accumulate only while a set cannot purge.

## What held

- Promises outlast a split, a move and the replacement of every disk. A walk with a delimiter resolves a contested key unless a live one precedes it under the prefix.
- 300 new seeds of `TestRewriteSeeds` passed. About 780 denser schedules reported no violation: they add wiped, restored and retired disks, and their copies
  do not wait for pending writes and often stall for 400 ms after the promise. In those, 196 reproposals got their promise.
- On a local 3+1 cluster, 0.2.0 stored 20,000 objects and rclone updated their times. After the upgrade rclone did so twice more without retries, once with a node killed, and got no error.
  All 63 concurrent listings were complete, and every content and time was right after a restart. About 4,200 mixed requests on four keys got no 5xx.

## Changed tests

| change | verdict |
| --- | --- |
| `churn` with a constant live set | As strict. A build that keeps an eighth of the deleted shard files fails it, with +103 MB against a limit of 26 MB. |
| `TestSelfCopyReplacesAFailedWriteOnAnAbsentDisk` | Stricter than the refusal that it replaces: the absent disk returns, and every quorum must keep the copy. |
| `TestInspectionBoundsPendingWrites` | Covers `pending` more fully. The other assertions were about deleted code. |
| `TestAcceptanceRulesSurvivePowerLoss` | Keeps the old case above the floor, and adds the new rule below it. |
| The updated broken variants, and "disks that await their handoff refuse shard files" | Each is caught. "The floor target omits rewrites" has gained a second edit, which alone passes, so the test still detects the first. |
| `TestFullDiskThatCannotHealIsMoved` | Weaker: dropped messages stopped the healing, and not a lack of space. An unmeasured drive now keeps its reserve, so the original is restored, and catches its variant. |
