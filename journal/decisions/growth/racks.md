# Racks

**Problem.** The layout knew no racks. A model that used the store as a new user ordered 16 nodes over 4 racks as the manual advised, added 4 and removed 1. 14 of 20 sets then had 5 disks in one rack,
the status stayed healthy, and the loss of that rack stopped the cluster.

**Result.** On real processes with 4 drives each, the same changes leave 4 disks of all 17 sets in each rack, and a listing works without a rack. The price is the fullest drive: 1.19 times the mean, because the rack with 4 nodes holds as much as those with 5.

## Where the racks are stored

| option | verdict |
| --- | --- |
| In the placement table alone | One truth, but an edit of the cluster file would do nothing until a command recorded it, and a command with an outdated file would undo a correction. |
| Each node reports only its own rack | A rack that is down has no name, just when it matters. During a rename, one rack counts as two, which overstates the safety. |
| **In the cluster file, and in the table for added nodes** | Chosen. Hosts and ports work this way already. |

Files differ between nodes, so a status or a plan merges them. A missing value is completed, and two values are a conflict, under which no number is given. A node sends its list only if a digest differs, so 1,000 nodes exchange no lists.
A file with racks for only some storage nodes is refused. Counting each of the others as a rack would overstate the safety, and counting them as one would start a large repair because of a forgotten line.

`rack = "rack{1..4}"` for 48 hosts could mean blocks or a cycle, and a wrong guess gives false safety. The file refuses it. `--racks 4` means blocks, and prints the result.

An unsafe layout does not make the cluster "degraded": `status --check` would then fail forever for an operator who has accepted the risk. The alert reports it.

## The first table

It must stay a function of the node order, so `init` searches for an order. It spaces each rack's nodes evenly, and then swaps random pairs until the highest count no longer falls. A test compares that with all orders of small clusters.

## The planner

- The balancer has a third limit beside drives and nodes, both in its targets and in its choice of a destination. Plans without racks are unchanged in the existing tests.
- In a handoff, a disk needs its source and its target. A rack that gives away disk 3 and receives disk 7 would affect 5 disks, although it holds 4 before and after. The order of a child's drives now also matches racks, as it did nodes.
- For two or more racks, one may be full before the move and another after it. So the limit applies to the sum of the fullest racks, each with the higher of both counts. That bound may refuse a safe plan; the exact number is a maximum-coverage problem.
- "No step is less safe than its start" is taken literally: going from 2 racks to 1 needs the flag.

## Repair

Moving each excess disk to the emptiest drive is simple, but joins all groups into one. Instead, equal nodes swap all their disks while that lowers the excess. The result has the shape of the old placement. The planner tries
both, with and without staying in groups, and takes the even plan with the most groups.

| nodes x drives, consecutive nodes in a rack | groups before and after | sets split | time to plan |
| --- | --- | --- | --- |
| 48 x 8, 12 | 3 | none | under 0.1 s |
| 480 x 8, 60 | 30 | none | 1.0 s |
| 976 x 1, 61 | 61 | none | 0.2 s |

A swap needs room for both copies. On fuller drives a plan moves the largest sixteenth-multiple of each set that fits, and the next round swaps only the sets that are still unsafe, so it finds the same pairs. 48 x 8 at 70% took 3 rounds, and ended with 72 sets in 3 groups.
The first version allowed any fraction. At 88% it took 17 rounds and left 408 sets, 88 disks above a node's limit, and sets never merge. A round must now move a quarter.

## Tests

`TestRandomChangesKeepTheRackTolerance` applies 6 random changes to a random shape, and counts each set before, in and after its handoff over every combination of racks. It also requires a reason for each refusal. It keeps 100 seeds, and 4,000 were run.
They found two wrong refusals, both from the limit on a node's disks: in a repair (15 seeds) and in a growth (1 seed). A plan now exceeds that limit before it gives up a rack.
