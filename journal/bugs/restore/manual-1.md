# manual-1: a storage node that runs through a restore keeps its cached buckets

Found by an independent model that tested the procedures of the manual.

**Symptom.** One node of the set with hash 0 was not stopped. It answered 404 for restored objects, and acknowledged PUTs into a bucket that no other node had.

**Cause.** It still vouched for the last cold start, although its drives had been exchanged. The restored nodes therefore recorded none, and the history id stayed the same.

**Fix.** If a drive opens with an earlier history id on a running node of that set, the node proposes a cold start. If one opens blank, the node stops vouching until a peer does. A node without a voting disk keeps no peer from proposing, which covers the time before its drives open.

**Rejected and failed tries.** The first try treated both kinds of drive alike. It passed the simulation, but the script failed: the node votes on its deleted files until the next health check, so the restored nodes inherited its cold start and later vouched for it in return. A cold start for each blank drive would empty all listing caches at every replacement.

**Tests.** `TestNodeThatRunsThroughARestoreForgetsItsBuckets` fails in all three cases without the fix. `TestReplacedDriveKeepsTheHistoryID` covers ordinary use. The script held in 3 of 3 runs.

**Cost.** If one node holds that whole set, a replaced or late drive causes a cold start, and listings walk their blocks again. At first every late drive did: see [tables-7](../disks/tables-7.md).
