# L1: restored nodes adopt the table of a node that was not restored (open)

Found by reading, in the [review of cold starts](../../decisions/restore/cold-starts.md). Its deletions were [suspects-4](suspects-4.md).

**Symptom.** A gateway with the table from after a split runs before the restored nodes do. All 20 of 20 GETs then get 503. Nothing is deleted.

**Cause.** The backup's table precedes the gateway's until the restored nodes have recorded a cold start.

**Why it cannot be fixed.** In one run the whole cluster was restored, and the gateway was forgotten. In another only the first nodes were rolled back, and the added nodes, which have later acknowledged writes, are still starting. The first nodes and the gateway have the same disks and messages in both. Serving the backup would be a wrong answer in the second, so both get 503.

**Failed attempt.** In a prototype, a node ignored a gateway's later table until it had recorded a cold start. The first run then passed. In the second, 20 of 20 acknowledged objects got 404, where they get 503 today. It was discarded.

**Test.** `TestKnownBugRestoredNodesAdoptTheTableOfAnUnrestoredGateway`.

**Since 0.4.0** nodes with [copied disks](../../decisions/restore/restore-command.md) ignore the table of a gateway or an emptied node, and the command refuses one that they have adopted from a node with data. The case remains for block snapshots.
