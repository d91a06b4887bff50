# T10: faults that the simulation dropped after they had made it fail

**Found by** a model that read [the journal](../../decisions/tests/simulation.md#failures-that-were-not-bugs). The failures were bugs of the product. They are fixed, and the faults are back.

| what was excluded | why it passes now | focused runs |
| --- | --- | --- |
| Flipped bits in both identity files of a disk | [C15](../disks/C15.md): the index identifies the disk. | 450 schedules with an added fault that always damages both |
| Flipped bits in any schedule with retirement | A retired disk that returns counts toward a catch-up, and the scrub reads the `MANIFEST`. | 1,440 schedules of `TestRetirementSeeds`, the last 800 with its final faults |
| Flipped bits in any schedule with moves | Here the harness was at fault: a move copies damage, and the budget counted it on the first node. It now counts for the rest of the run. | 400 schedules of `TestMoveSeeds` |

All of them passed. A later batch of 300 with retirements found [simulation-3](../disks/simulation-3.md). Seeds 210, 380, 25022 and 25145 no longer draw the schedules that failed, so they prove nothing.

The first try only removed the check in `corruptDisk`. It passed, but 60 schedules had just 34 losses of data: the budget allowed none while any fault was in progress, because that fault might retire a disk.
A retired disk keeps its data, so that rule is gone too, for wipes and restores as well. 100 schedules then had about 200 losses. `disk retire` and `disk scrub` are now also sent while damage is undetected.
`disk replace` is not, because of L12.

## The two changes to the harness

Both are right, by reading. After seed 154182 the last check writes two keys first, and asserts the same. After seed 118122 an upload is exempt only if days were skipped while it was being created, so that either age is correct.
