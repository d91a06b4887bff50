# Two histories of placement tables

## The problem

Three reproductions on 0.2.0, each on a local cluster at 3+1:

| steps | result |
| --- | --- |
| `recover` while the only node with table 4 is down; two nodes are added; that node returns | Its table replaced the cluster's. All 200 objects written since the recovery gave 503, and a directory was deleted. |
| The same after a finished move, so that both sides reach version 3 | The returned node acknowledged 117 PUTs, of which the others answered 404 for 56. |
| Four removed nodes are formatted with the cluster file from before the growth | They acknowledged writes that the cluster never saw. That went on 72 s later, when they had long had the right table, because they kept the id of a bucket created in the first 1.6 s. |

The cause is the same: a version number was taken to identify a table. That holds only while the set that runs Paxos keeps its state.
A recovery of that set and a formatting both start it again.

## Why the simulation missed it

- Random schedules have a budget of `P` damaged disks, so none of them ever ran `recover`. The history checker needs that budget, since a recovery gives up G1.
- The scripted recoveries shared a helper that started every node first, and the gateway always had the newest table.
- Disks were formatted once, before the first start. "Wipe" emptied a directory, which makes a blank disk, and never a complete, empty one.
- All nodes had the same cluster file, so each could ask every other.

More seeds could not have helped: these operator actions were not in the model. The `history_*_test.go` files add them. Three kinds of move are stopped at six steps, and
each is followed by a recovery without the newest table (with and without a survivor), a recovery with all nodes, or a reinstallation under the first cluster file: 72 cases.
Their writes go to a bucket of their own, and every acknowledged one must be readable through the surviving cluster. Half of all random seeds now have a drawn incarnation.

## The design

A table lists its incarnation and its recoveries. Every request between nodes ends with the id of the last entry, and a node refuses any other id.
That fence needs no exchange of tables, so the first request of a returning node is already refused. It costs 8 bytes and one small allocation for each call; its effect on throughput was not measured.

| question | chosen | rejected, by reasoning unless it has a number |
| --- | --- | --- |
| Which recoveries branch? | Those during which the set with the tables has no quorum | All: a branch beside a working Paxos races with the coordinator, and would supersede healthy nodes. |
| Which of two branches wins? | The later, by the median clock of the set | A counter with the random id as tie-break: an abandoned first attempt could stop a cluster that has served for weeks. |
| Concurrent `recover` commands | A branch that has decided nothing yields to its sibling | Treating them as a conflict superseded nodes of the recovered set itself (`TestConcurrentRecoveriesSupersedeNoNode`). |
| Who draws the incarnation? | `dev` and a one-machine `init` at once. Nodes formatted one by one decide it by Paxos at their first start. | The cluster file: an old copy has the same id. A hash of all nodes' formattings needs no consensus, but one dead machine would block the first start. |
| How do reinstalled nodes learn of a cluster that their file does not name? | The nodes with the tables call the former ones every 2 s, and formatted nodes wait 5 s | Without the wait, 17 of 18 reinstallations failed their test. Random exchanges sufficed on 9 nodes, but a wide cluster makes 30 times fewer. |
| A node formatted after the incarnation was decided | Its disks count as blank | Complete: 3 of 18 reinstallations failed, and a reformatted group passed for an empty set. |
| Which of two incarnations stops? | The one whose table set lies on nodes that the other, working one has used | The older or the newer: a forgotten machine, or one with a wrong clock, would stop production. |
| The way back | The operator moves the directories away | Adopting the winner's table: the same set ids name other ranges there, and its clean-up would delete what may be the only copy. |

Without a branch, all 36 recoveries under a stale table failed their test. With formatting as in 0.2.0, all 18 reinstallations did.

## Wrong guesses

- A gateway's saved table was renamed without a sync of its directory, and vanished in a simulated power loss. That had been harmless, but the record of being superseded must last.
- "Never stop the other incarnation" was not enough. A forgotten node that keeps calling reaches an emptied member first, and that member adopts its table.
  A node that has met another history now gives its table to a blank node only while it has a working disk.
- A recovery that finds no table at all must draw a new incarnation. That stopped a gateway which had only been cut off, until version 0 was allowed to precede such a recovery.
- Formatted drives that were mounted after the start would have served without an incarnation, and been blanked by the first table. A directory is now checked before it serves.
- A range check on the sets of version 0 refused nothing but the arbitrary keys of four unit tests. All nodes derive those ranges from one checksummed layout, so only children check.

## Limits

[The review](../../reviews/review-table-histories.md) changed the calls to former nodes and the rule for late formattings, and lists the limits that remain.
