# placement-4: machines from an outdated cluster file replace the added nodes

Found by an independent model that tested the fixes of moves and restores.

**Symptom.** A second growth began from a file that lacked the first. After a rolling restart with it, the original nodes took the new machines for the added ones, and a set answered 503.

**Cause.** The fix for [growth-4](growth-4.md) took any unknown name for a renamed node. Its author had seen the stale file, and wrongly judged it rare.

**Fix.** A node with another name exits before it adopts the table, unless its own drives already had that table's entry. Storage nodes also accept a renamed peer at the address in the table, and dial that if the file's fails.

**Tests.** `TestClusterFileAgainstThePlacementTable` and `TestFormerAddressIsAcceptedButNotDialed` ([recheck-3](recheck-3.md) later removed the dial). The script, and those of growth-4, operator-10 and leads-1, held in 3 of 3 runs.

**Cost and limits.** No release had the bug. An added node with a new name and only empty drives needs its old `name`, as the error says. A gateway with the wrong file answers 503 for those sets: it dials no former address, because the original of a restored copy might not know it and so could not refuse it.
