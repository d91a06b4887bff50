# commits-2b: a former machine takes its node from a running successor in a partition

**Found by** an independent model that read the fix of [commits-2](commits-2.md), as a lead.

**Symptom.** New connections to the newer machine were dropped, and it stayed connected to the other nodes, which had the former cluster file. The former machine took the node, and the newer one exited.
No loss was shown. By reading, a write after the check of the healthy quorum can count the newer machine's disk among its `Q`, and then lacks a shard.

**Cause.** Any failed dial counted as a stopped successor.

**Fix.** An exchange of tables carries the sender's name, and the reply says whether the machine with the table's name has called within 5 s.
The former machine waits that long after it first sees its quorums, because the other nodes may just have started. It then asks all nodes, and proposes only if none has had such a call.

**Rejected.** Counting only a refused dial as stopped would bar the return from a machine that is switched off, which is the usual case.

**Tests.** `TestFormerNameIsRefusedWhileTheSuccessorCallsItsPeers` fails without the fix; one process plays both machines there. `2_former_machine_in_a_partition.py` showed the bug in 1 of 1 runs before the fix, and held in 3 of 3.

**Cost and limits.** A return takes 5 s longer, and the exchange has two more fields. By reading, a successor still loses the node if it is cut off from all nodes or paused for those 5 s, or if the former machine reaches none of the nodes that it has called. In the run with a partition it then exited. One that was paused did not exit within 10 s of resuming, in one run: its handshakes were refused, and it answered 503. [commits-2c](commits-2c.md) has more runs with a paused one, and [commits-2e](commits-2e.md) the case of a wide cluster.
