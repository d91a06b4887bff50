# Review of table histories

An independent review of [the code for I17](../decisions/restore/table-histories.md) asked whether histories can still mix, and whether the mechanism can harm a healthy cluster.
Each test below failed before its fix.

## Faults

| fault | fix | test |
| --- | --- | --- |
| Removed nodes that were restored, or formatted by 0.2.0, acknowledged writes until the cluster's next call. | Disks vote only after an exchange with a voting node, or after 0.75 s. Each former node is called every 150 ms. | `TestRemovedNodesWithAnOldTableAcknowledgeNothingOfTheirOwn` |
| After a partition they kept the id of a bucket of their own, and lost every later write to it. | A cached bucket is valid only while the set that it was read from serves. | `TestRestoredNodesForgetTheirOwnWritesAfterAPartition` |
| A node that missed the first start was blanked. At 3+1, one lost disk then stopped the set, against G1. | Only a node that took part in the decision under another formatting is blanked. The others hold at most `P` disks of a set, and are at worst restored disks. | `TestNodeThatMissedTheFirstStartIsNoLostDisk`, `TestPowerLossAroundTheDecisionOfTheIncarnation` |
| The node that ran `recover` was cut off with the only copy of its branch. Its return superseded the whole working cluster. | It adopts the branch after all nodes of the set have. | `TestAbandonedRecoverySupersedesNoNode` |
| `recover` branched, and was then refused with the advice to start a node, which the branch superseded. | The branch follows the recovery fence. | `TestRefusedRecoverySupersedesNoNode` |
| Restored nodes got a later table from a gateway and deleted their data, although that table's sets were down. | After skipping versions, a node deletes only once a quorum confirms the table. | `TestUnconfirmedTableDeletesNoRestoredData` |
| The stored version 0 kept a gateway that had left the cluster file. | Version 0 takes its nodes from the file. | `TestGatewayIsRemovedFromTheClusterFile` |
| Two concurrent closes of a superseded node's disks stopped simulated time, in 3 of 3 runs. | The first close is a task that the second waits for. | `TestRecoveryWithoutTheNodesThatHaveTheNewestTable` |

## The voting delay

On 8 local nodes at 3+1, on a busy machine, four removed nodes were restored five times while a client wrote through one of them:

| | before | after |
| --- | --- | --- |
| acknowledged PUTs that the cluster lacked | 411 of 675 | 0 of 733 |
| restart of all 4 nodes until ready, s | 0.10, 0.61, 0.61 | 1.33, 0.86, 0.83 |
| restart of one node, s | 0.48, 0.50, 0.49 | 0.49, 0.48, 0.50 |

Rejected by reasoning: detecting a copy by inode numbers misses block snapshots. Keeping the 2 s calls would delay every start of a cluster by more than that.
Delaying clients instead of disks misses a gateway that was restored earlier. A second copy of the table in the cache directory is usually restored too.

## What held

- Clusters of 0.1.0, and of 0.2.0 after growth and a `recover`, were upgraded with an emptied node; the second also had a lost index and an unused added node.
  Each was then recovered beyond parity and copied to another path. All 100 objects were readable after each step, and dry runs left the table's version unchanged.
- `TestRecoveryInvalidatesCachedBuckets` and `TestRecoveryRestoresThePlacementTable` keep their faults and assertions. The first names its isolated gateway as absent, and the second reads the branch's keys.
- Sets of version 0 need no range check: their ranges follow from values that `layout_checksum` covers.

## Limits

[Cold starts](../decisions/restore/cold-starts.md) later changed the first, second and fourth of these.

- Reinstalled or restored nodes that no node of the cluster can reach are indistinguishable from a new or restored cluster, and serve until the first contact.
  Reinstalled nodes then stop and keep their writes. Restored nodes rejoin and delete theirs.
- By reading: a restore starts no branch. If a restored cluster decides tables while a node keeps a table from before the restore, the higher version wins.
  Ids of ancestors in each table would detect that, but the fence and the keys of the decisions would need them too.
- By reading: a member that is emptied while only a superseded, still unaware node can reach it adopts that table. It stops at the first contact, and must be emptied again.
  Accepting tables only from working nodes would deadlock a handoff whose targets were all emptied.
- By reading: of two recoveries that do not know of each other, wrong clocks on most disks of a set can make the earlier win.
