# growth-4: an added node cannot change its host

Found by an independent model that tested growth; also reported as operator-10.

**Symptom.** After a change of `host`, added nodes exited and asked for the order of the entries to be restored.

**Cause.** The name defaults to the host, the table keeps the name from the addition, and any other name at that index counted as a wrong order.

**Fix.** An entry with disks is a renamed node, unless its name or the table's belongs to another entry. Nodes then dial the address in the file.

**Rejected and failed tries.** Proof by the node's disks would refuse a renamed node whose drives were replaced.

**Tests.** `TestClusterFileAgainstThePlacementTable`. Both scripts held in 3 of 3 runs.

**Cost and limits.** A stale file that has another, never added storage node at that index is no longer corrected by the table. Its node refuses the real one, and logs both addresses.
