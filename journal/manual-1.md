# manual-1: a storage node that runs through a restore keeps its cached buckets

Found by an independent model that tested the procedures of the manual.

**Symptom.** One node of the set with hash 0 was not stopped. It answered 404 for restored objects, and acknowledged PUTs into a bucket that no other node had.

**Cause.** It still vouched for the last cold start, although its drives had been exchanged. The restored nodes therefore recorded none, and the history id stayed the same.

**Fix.** A node stops vouching when a drive opens blank or with another history id, until a peer vouches again or it has decided a cold start itself. A node without a voting disk keeps no peer from proposing one, which covers the time before its drives open.

**Rejected try.** A cold start for each such drive would empty all listing caches at every replacement.

**Tests.** `TestNodeThatRunsThroughARestoreForgetsItsBuckets` fails in all three cases without the fix. `TestReplacedDriveKeepsTheHistoryID` covers ordinary use. The script held in 3 of 3 runs.

**Cost.** If one node holds that whole set, a replaced drive causes a cold start, and listings walk their blocks again.
