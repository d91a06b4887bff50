# placement-4: machines from an outdated cluster file replace the added nodes

Found by an independent model that tested the fixes of moves and restores.

**Symptom.** A second growth began from a file that lacked the first. After a rolling restart with it, the original nodes took the new machines for the added ones, and a set answered 503.

**Cause.** The fix for [growth-4](growth-4.md) took any unknown name for a renamed node. Its author had seen the stale file, and wrongly judged it rare.

**Fix.** A node with another name exits before it adopts the table, unless its own drives already had that table's entry. Every node also accepts a renamed peer at the address in the table, and dials that if the file's fails or takes 2 s. Such a dial is marked, and the callee accepts it only from a node that it knows.

**Rejected and failed tries.** The first fix left the dial unmarked, and let only storage nodes make it. That caused [recheck-3](../restore/recheck-3.md). Removing the dial brought this bug back.

**Tests.** `TestClusterFileAgainstThePlacementTable`, and `TestNodeIsReachedAtItsFormerAddress`, which fails without the dial. The script, and those of recheck-3, growth-4, operator-10 and leads-1, held in 3 of 3 runs.

**Cost and limits.** An added node with a new name and only empty drives needs its old `name`, as the error says. A gateway that the real added nodes do not know, and whose file is wrong, answers 503 for their sets.
