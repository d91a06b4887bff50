# tables-7: mounting a drive that missed a start fails some writes

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** 3 of 240 uploads got 503 when a drive was mounted after a start of the whole cluster.

**Cause.** The fix for [manual-1](../restore/manual-1.md) took it for a restored drive, and changed the history id of the running cluster.

**Fix.** That now needs a path that has had an online disk in the same process. Otherwise the node only asks a peer for the cold start again.

**Tests.** `TestDriveThatMissedTheStartKeepsTheHistoryID` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None. No release had the bug.
