# A restored cluster and the tables from after its backup

## The problem

A cluster was restored from a backup, and served. A node that had not been restored then started with a later table, and all nodes adopted it.
In the simulation, with a leftover gateway and one leftover node, 7 of 18 combinations of a move and its step made acknowledged writes unreadable.
With all added nodes back, such a key was reported as absent. When the restored cluster had the higher version, a node panicked on a set id that its new table lacked.

## Options

| option | verdict, by reasoning unless it says otherwise |
| --- | --- |
| Ancestor ids in each table, as [the review](../../reviews/review-table-histories.md) proposed | Detects only a restored cluster that has decided a table. Most have not, and the backup's table is a true ancestor of the leftover's. |
| Before an adoption, read the decisions from a quorum | Sound while the quorum answers. A node must adopt when it does not, since a replaced set never answers. After a power loss, the leftover arrives before the quorum. |
| A command that marks a restore, as in etcd and PostgreSQL | Unsafe by default: an operator who forgets a node also forgets the command. |
| Detect a copy by the change time of the identity file | Misses block snapshots. |
| Decide an ordinary table at each start | Version 0 has rules of its own, such as taking its gateways from the cluster file. |
| **Decide a random id at each cold start, under the same version** | Kept. |

A restore is a start of all nodes of the set that decides the tables. They cannot tell it from any other, so they record every such start.
It takes a slot in the same Paxos sequence as the tables, so a cluster within its fault tolerance has no two versions of it, and an unnecessary one is harmless.
One node of that set that kept running passes a flag on, so a rolling restart records nothing. Other nodes are not trusted with it: a gateway can run throughout a restore.

A count with only the last id would be smaller, but a restored cluster then looks like a stale node once the original has restarted more often. So a table lists 64.

Neither side stops the other, with one exception: a working cluster supersedes restored nodes that it has removed. Those had rejoined and deleted the writes that they had acknowledged.
"The later start wins" would let them stop the real cluster, and "the side with a quorum in its table set wins" would let half of a split stop a restored one.

## Wrong clocks

Two recoveries that never met have no causal order, so only clocks can say which is later. Two rules limit what a wrong one does:

- A history supersedes another by its time only while its table set has a quorum. Before, one leftover node with a clock 10 minutes ahead stopped a working cluster.
- A recovery is refused if the set's median clock is over 15 minutes from that of its node, which the signature ties to the operator's.

Preferring whichever side already works needs no clock, but after a power loss it would be a race that the abandoned side can win.

## Cost

Seconds until all nodes are ready, on tmpfs and 4 cores of a machine with a load average of 30 to 64. The versions ran alternately, 9 times each.

| | before | after |
| --- | --- | --- |
| all 4 nodes restart | 0.80 to 0.82 five times, 1.29 to 1.30 four times | 0.84 to 0.85 five times, 1.29 to 1.30 four times |
| all 16 restart | 1.49 to 1.66 | 1.51 to 1.62 six times, 2.41 to 2.49 three times |
| one of 16 restarts directly afterwards | 0.10 to 0.15 | 0.06 to 0.16 seven times, 1.08 and 1.09 |

In the slow runs the table is adopted as early, and a disk stays in the phase healing. Probably the fence refused a heartbeat while the id changed; that was not traced.

## Limits

- A leftover that reaches the restored nodes before they have recorded their start still wins. They cannot tell it from the cluster that has removed them, and there adopting is right.
  Requests do not wait for the record, since the other sets must serve while the table set has no quorum. It followed the first vote by 0.1 to 0.3 s.
- Restored or reinstalled removed nodes that nothing can reach serve until the first contact. Their disks, files and messages equal those of a cluster that was
  restored or installed on purpose, and for a restore also those of an ordinary restart. Any rule that stops them stops these too, unless every start needs an operator or an outside witness.
- If both of two recoveries work and meet, clocks that were wrong on the set and on the command's node together can still make the earlier win. The loser keeps its data.

## Review

Reading found no loss of data or service after a power loss, a rolling restart, full drives or an upgrade. Without cold starts a slot equals the version, so the keys of 0.2.0 stay valid.
The record broke two tests:

- The nodes of the listing tests shared one layout. An emptied node found the newest table there, adopted none, and kept the fence id 0.
- The record's writes hid the mutation "the floor target omits rewrites" in 30 of 30 runs. Its test now restarts the nodes in two steps. The other 107 mutations were each caught 30 times of 30.

One race remains, by reasoning. If the table set records a cold start while the recovery of another set branches from the table before, neither table precedes or supersedes the other.
Two attempts to reproduce that failed, because a recovery is refused while the table set is absent or is merely catching up. It needs two `recover` commands at the same time, one of them for the table set.
