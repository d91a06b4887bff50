# Review of racks, plan sizes and the late status (0.4.0)

An independent model had the issues, the manual and the code. It ran real processes on one busy machine. Most clusters were created and filled by 0.3.2, and got their racks afterwards.

## What held

| test | result |
| --- | --- |
| 14 growths and removals at 6 + 2 and 12 + 4, under PUTs, DELETEs, GETs and listings. A rack failed during the copy, when the first node logged the switch, during the verification or during the deletion. It was paused, emptied, or removed with `--accept-rack-risk`. One run with 8 racks lost two. | No request failed or was wrong, and every move ended. Where the rack had returned, another could fail afterwards. |
| A rack with 4 disks of a 6 + 2 set was killed at the switch of a repair. | 503 until it returned, as the plan's "0 during the move" says. No wrong answer, and the repair ended. |
| The original complaint: 16 nodes in 4 racks, 4 added, 1 removed. | 4 disks of every set in each rack, and a listing works without a rack. |
| The manual's steps with rolling restarts: name racks after a growth and a removal by 0.3.2, repair, rename, add a removed node again, remove all racks. | As described, in the status and the metric. |
| 600 random shapes with up to 4 plans each, with nodes down and unfinished handoffs. | No plan was less safe than its start. |
| `dev --racks` on an old directory, with more racks than nodes, and with another number. `verify --scenario rack-loss` on 4 and 16 nodes. | As described. |
| A plan every second during three splits. The browser tests of the late status, and the script of capacity-4. | The sizes were 0.90 to 1.19 times those before the move. The tests pass. |

## What did not

[rack-checks](../bugs/growth/rack-checks.md) has five cases that overstated the safety, all fixed. Also, a repair that was refused for lack of space advised to add nodes, and that command advised to repair first. The advice now names the flag.

Not changed:

- A refusal for lack of space tries every candidate. For an unsafe layout that took 12 s at 48 nodes with 8 drives and 19 s at 192, on the busy machine.
- A plan's sizes are those of whole index directories, overhead included. Objects of 12 KB that take 137 MiB with parity showed as 218 MiB, which is what `du` found on the drives.
- With its default of 4 nodes, a rack of `rack-loss` is one node. The manual now shows the command with 16.

Not tested: a network partition between racks during a move.

## Changed tests

None was deleted, and none is weaker than its rule requires. The planner's fixture only gained checks. `TestPlanHasSizesWhileEveryReachableDiskHasOutOfRangeKeys` raised its lower limit from half to the whole size, and requires the mark.
The script `capacity/4`, formerly an expected failure, has no upper limit for a plan that says "at most", but now fails below the true size. That test keeps the upper limit of twice the size.
