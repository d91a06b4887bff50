# growth-4: an added node cannot change its host

Found by an independent model that tested growth; also reported as operator-10.

**Symptom.** After a change of `host`, added nodes exited and asked for the order of the entries to be restored.

**Cause.** The name defaults to the host, the table keeps the name from the addition, and any other name at that index counted as a wrong order.

**Fix.** An entry with disks is a renamed node, unless its name or the table's belongs to another entry. Nodes then dial the address in the file.

**Tests.** `TestClusterFileAgainstThePlacementTable`. Both scripts held in 3 of 3 runs.

**Cost and limits.** The first version also accepted another machine at that index: see [placement-4](placement-4.md).
