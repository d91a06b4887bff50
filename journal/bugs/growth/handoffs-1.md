# A handoff deleted a source whose shards its child's disk lacked

## How it showed

Earlier work, whose code and test were lost, reported it. The tests in `moves_redundancy_test.go` were written from that report and from the code. At 3+1, with one large object:

| sequence | result after the loss of one more disk |
| --- | --- |
| A source is retired before the move. The handoff ends, and the child's disk starts blank. The source returns, and deletes its shards before that disk has rebuilt them. | GET answers "Too few intact shards" for good. |
| A retired source returns after the switch, and its target is full. The handoff ends without the copy. | the same |
| A target stops just before the end of its copy, and is retired. The handoff ends beside a healthy source. | Two disks are blank, so the set has no quorum again. |

No drive had lost anything before that last fault. The move itself destroyed a shard of each object.

The guarantees did not promise more: they count such a disk as lost until it has healed, and its node is not ready. The simulation's budget is stricter, because it counts the disk only until it has its records.
Random schedules did not find the loss: 882 seeds with `retire_after` at 1 s passed before the fix, and 876 after it. The second loss must fall between the catch-up and the end of a rebuild that takes milliseconds there.

## Cause

The finish accepted any retired disk, and any full disk whose objects the set could still decode. Both rules exist so that a move ends despite a failure. Neither asked what the source still held.

## Fix

`handoffReview` keeps the parent while a source has shards that its child's disk lacks.

| the child's disk | the handoff |
| --- | --- |
| is retired, and its drive is online with space | waits. If its copy fails, the coordinator sends it the waiver of a recovery, so it starts blank and is rebuilt while the parent is kept. |
| is retired, and had finished a copy of a complete source | ends: the disk returns with its data |
| is retired with an unfinished copy and cannot store it, or is full and lacks a payload that is intact on its source | waits, unless the source has been offline for 30 s or an operator removes the disk's node |

| option that lost | why |
| --- | --- |
| Wait for every retired disk | No move would end with a dead node. |
| End the handoff, and delay only the deletion | Nothing reads a parent that the table has dropped. |
| Wait for every dead target beside a live source | The verification lasts for hours, and a target that fails during it has its copy. |

## What remains

In the exceptions of the last row, the disk counts as lost until it has healed, as [the guarantees](../../../docs/user/guarantees.md#limits) say. That includes a node that is down during a split within its own drive:
it returns without its shards of the copied children. So does a dead target whose finished copy lacks a shard that its source could not read then.

A wrong guess: a full disk whose copy of a shard file had failed does not need its source, because it rebuilds that file. The case needs a disk that has no payload at all.

## Tests

`moves_redundancy_test.go` has the sequences, the moves that must still finish, and three broken variants. `TestMoveSeedsWithRetirements` runs the random schedules.
