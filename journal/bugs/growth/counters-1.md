# counters-1: six finds in plans, status and proxied writes

Also counters-2 to counters-6. The table gives the state of each.

**Found by** an independent model that tried to break the fixes of plans and status checks, and ran the history check.

| id | symptom | cause | state |
| --- | --- | --- | --- |
| 1 | A full cluster refuses 5 new nodes and advises at least 4, although 4 of them would be accepted. | The planner finds a plan with unused nodes only by chance, and its advice is a constant. | Fixed: see [Plans for a full cluster](#plans-for-a-full-cluster). |
| 2 | A full cluster accepts one node with larger drives, and stays full without naming the reason. | A shortage is reported only if it leaves nodes unused. | Fixed in the same change. |
| 3 | A set whose disks refused commits was `healthy`. | Only the checks read that flag. | Such a disk now degrades its set. `TestDiskThatRefusesCommitsDegradesItsSet`. |
| 4 | For seconds after `cluster wait`, plans count moved files twice and PUTs get 507. | The wait does not cover the deletion of shard files. | Fixed in [counters-4](counters-4.md). |
| 5 | A node forgot the state in its cache directory once it had a writable state directory, which the warning of [operations-1](../restore/operations-1.md) advised. | It looked only at the new one. | An empty state directory yields to existing records. `TestStateInTheCacheDirectoryOutlastsANewStateDirectory`. |
| 6 | After a delayed response, the next write on that connection of a proxy gets 503 if its key was just written. | The node counts from sending that response, and the proxy from receiving it. | See [counters-6](../writes/counters-6.md). |

The tests of 3 and 5 fail without their fixes, and those scripts held in 3 of 3 runs.

## Plans for a full cluster

A split needs space on the old drives unless every disk of the new set leaves them, so a full cluster grows only by certain numbers of nodes.

**Fix.**

- If a growth lacks space, the planner also plans without the last empty nodes, up to one less than the set size. It takes such a plan if there is no other, or if its fullest drive is over 5% of the mean emptier.
- A candidate that lacks only space is reported if it is that much more even than the chosen plan, and not only if it uses more nodes.
- The advice comes from plans with further nodes, whose drives are like those of the last empty node. It names the smallest number without a shortage or, after a refusal, one that is accepted. Otherwise it advises only to delete objects.

**Rejected.** Refusing the plan of counters-2. The same rule would refuse `cluster add` of a draining node, and a `cluster balance` that replaces a failed target, on an uneven and full cluster. The planner refuses nothing that it accepted before.

**Failed try.** Trying every number of nodes took 18 s for 240 + 31 nodes with 12 drives, on a loaded machine. With the limits in `listTrialCounts` that case took 1.7 s, against 0.9 s before the fix.

**Tests.** `TestGrowthOfAFullClusterIsAcceptedOrAdvised` has the reported layouts. `TestAdviceForRandomFullClustersIsAccepted` requires of seeded layouts that the advised number has no shortage, that larger numbers are accepted,
that no refused growth contains an accepted one, and that a plan which space has made less even says so. Without the fix 128 of the first 300 seeds failed. With it 2,000 passed, and the test keeps 100. Both scripts held in 3 of 3 runs.

**Cost.** Only a plan that lacks space takes longer: up to twice the set size further plans.

**What remains.** Above 1,024 drives the advised number may not be the smallest, and above 4,096 the only advice is to delete objects. The advice does not cover the limit on open files, which has its own refusal.
