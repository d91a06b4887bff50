# growth-6: after a split, nodes run out of file descriptors

**Found by** an independent model that tested growth.

**Symptom.** Sixteen nodes accepted a limit of 256 open files. After one node was added, an idle node used 229 of them instead of 55, and PUTs hung.

**Cause.** The budget counted drives. Each further disk on a drive got the drive's whole share again.

**Fix.** The disks that moves create share a quarter of the node's descriptors. A plan that would leave one of them fewer than 40 is refused, with the increase that it needs.
A node that has too many disks from an earlier release takes the difference from its connections, and refuses to start if fewer than 64 would remain.

**Rejected.** Planning fewer disks instead. Under this limit the plan would have moved nothing.

**Tests.** `TestPlanNeedsFileDescriptorsForItsDisks` fails without the check of the plan, and `TestOpenFileLimitCoversTheDisksOfMoves` covers the start.
In 3 of 3 runs the script's `cluster add` was refused, asking for 2,540 more descriptors, which the script counts as inconclusive. With exactly that limit it held in 3 of 3.

**Cost.** Under a limit of about 4,300 for each drive, the first disk of a drive gets half as many descriptors as before, and at least 40.

**Recheck for 0.3.2.** The script is still inconclusive for that reason, and shows the bug on the build from before the fix. With the advised limit of 2,796 it held in 3 of 3 runs.
It also held in 3 of 3 with 2,700 idle connections to each of four nodes: no node had over 1,612 descriptors at the end, and none logged "too many open files".
