# Review of the handoffs

An independent review of [the handoff](../decisions/growth/handoff-tolerance.md) against I16. It found no lost write and no wrong answer, and eleven faults that fail requests, stall a move, crash a node or misreport a plan.

## Method

`TestFailureAtEachStepOfAMove` fails whole nodes, ends each held step at once, and uses one gateway without disks. `TestServiceDuringMoveSeeds` samples the rest:
hung, failing and full drives, restores, handoffs of up to 3 s, failures that outlast a retirement, second plans, power losses of all nodes, 6+2 and 12+4, and any node or a proxy as the gateway.

Its first three batches had 3 of 120, 4 of 140 and 6 of 400 schedules fail for faults below. After the fixes, 600 fresh seeds passed, and 100 in the scaled build.

## Faults

All but the last have a test that failed first, in `moves_degraded_test.go` or the planner.

| fault | found by | fix |
| --- | --- | --- |
| While one disk awaited its handoff, a disk with 700 ms of latency failed PUTs and GETs. | reading | A round asks the moving disks every 300 ms, and ends early only once one serves or the set is replaced. |
| One full drive in a handoff gave 507. | sampling | The write is repeated, unless the moving disks could not make up a quorum. |
| Listings waited for a paused group walker or source of samples, after another had answered "set is moving". | sampling | `hedge.Policy.RetryError` |
| With a paused node, a handoff of over 2 s failed the report of quorum, and stalled the block API. | the previous fault's test | The poll's timeout counts as "set is moving". |
| GETs and re-encodes got 503 when a quorum included a full or restored disk, and the `k`-th shard was on a moving one. | sampling | They wait for that disk. |
| An upload that began once `Q` disks served tolerated no failure until its end. | reading | A disk accepts shard files before its handoff. That also removed the upload's wait. |
| A removal chose a dead, retired drive as a target, and never finished. | reading | An offline drive is the planner's last choice. |
| A copy that blocked on a hung drive still reported itself as current. The move stayed at 100%, and named no obstacle. | reading | The report checks the drive. |
| A copy wrote a shard file while its disk closed, and panicked. | the previous fault's test | The copy keeps the disk open. |
| A second plan's tolerance ignored the sources of unfinished handoffs. | reading | It counts them. |
| A read from a hung drive would keep the node's one slot for deleting foreign keys. | reading only | The slot is released when the disk goes offline. |

For the slow disk, resending the request to the moving disks would have saved the probe. But a prepare's buffers belong to the caller, and are gone once the round returns.

## Wrong guesses

- Hidden keys whose payloads are missing do not keep a disk from becoming healthy, so they do not delay the finish. That has a test now.
- Foreign keys in the change log do not stop the coordinator's repairs, because it looks up the current records.

## Running clusters

`shardwalk verify` ran for 70 s, beside a loop of 12 MiB PUTs and GETs, while 16 local nodes at 12+4 grew to 18. At the switch, one old and one new node were paused, and the coordinator and the other new node were killed.
None of 13,577 operations failed, and the slowest took 0.6 s. `status`, `disk retire` and `cluster pause`, `resume`, `balance`, `remove` and `wait` worked.
The scenario `grow-and-shrink` passed, and so did 100 fresh seeds of `TestMoveSeeds` in each build.

## Left as it is

- A write that a proxy forwards to a paused node gets 503 after 4 to 8 s. That does not depend on a move.
- By reading, a download waits for a moving disk only at its first stripe. One that needs that disk only later is cut off.
- By reading, a child that takes over purges the tombstones of keys that every set stores. A sibling whose disks copy on both sides of that purge could keep an old copy of a bucket's record.
