# suspects-4: an adopted table deletes restored data

Found by an independent model that tested the project's own suspicions; operator-12 is the same for a split.

**Symptom.** A gateway with its old cache file reached a restored cluster before it was ready. The nodes adopted its table, and deleted the only copy of a set, or half of their keys after a split.

**Cause.** A table that no longer names a disk was taken as proof that other disks have its data.

**Fix.** Each deletion of a replaced disk or of a sibling's keys first reads from a quorum of every set. Sets that only the adopted table knows are blank, and have none. [suspects-3](suspects-3.md) covers the acknowledged PUTs.

**Rejected and failed tries.** A prototype kept every unsealed disk unless the table listed it as retired. It needed two new stored fields, and kept old copies of replaced disks for good.

**Tests.** `TestAdoptedTableDeletesNoRestoredData` fails without the fix, for a split and for a removal. Both scripts held in 3 of 3 runs, that of suspects-4 after it was changed to accept refused PUTs.

**Cost and limits.** Moved data keeps its space while any set is down. The cluster still adopts the table and must be restored again. A `recover --confirm` of the blank sets instead lets the deletion proceed.
