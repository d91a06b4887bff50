# suspects-3: restored nodes acknowledge writes that they later drop

Found by an independent model that tested the project's own suspicions.

**Symptom.** Removed nodes were restored while the cluster was paused. They acknowledged PUTs, adopted the cluster's table, and deleted those objects. The PUTs of suspects-4 and the variant of operator-13 with two sets have the same cause.

**Cause.** Only the set with hash 0 records a cold start. Any other set acknowledged writes under the backup's table, which precedes every later one.

**Fix.** A write outside the table's own keys waits up to 3 s until its node knows that its table has the last cold start, and then fails with 503. Each acknowledged write so belongs to a history that the original lacks.

**Rejected and failed tries.** Delaying the vote instead would block `recover`, which needs the quorums of the other sets. Version counters of two histories cannot be compared.

**Tests.** `TestRestoredNodesAcknowledgeNoWriteUnderAnUnconfirmedTable` replaces `TestRestoredNodesForgetTheirOwnWritesAfterAPartition`, which required these acknowledgements. The script required them too; changed to accept refused PUTs, it held in 3 of 3 runs.

**Cost and limits.** A node that starts while no node of that set can confirm its table serves only reads. Those reads can be stale on restored removed nodes.

**Why the rest cannot be fixed.** Take the first four nodes, restored from a backup from before any growth, and alone on their network. In one run the cluster never grew, and this is the manual's restore, which must serve reads and writes. In the other it grew and removed them. Their disks, files and messages are equal in both. Only the first contact differs, after which they stop and keep their data.

**Since 0.4.0** removed nodes whose files were [copied](../../decisions/restore/restore-command.md) answer 503 in a partition too: `TestRestoredRemovedNodesServeNoClientInAPartition`. The case remains for block snapshots.
