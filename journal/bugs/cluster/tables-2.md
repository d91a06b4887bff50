# tables-2: restarted disks refuse commits in a partial partition

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** Two nodes restarted without a link to two nodes of the set with hash 0. Their set answered every PUT with 503, also through nodes that reached all others.

**Cause.** The fix for [suspects-6](../restore/suspects-6.md) required each node's own read from that set's quorum. Its author had counted such a node as one faulty disk, and overlooked several in one set.

**Fix.** Every 250 ms, an unconfirmed node also asks the next other node to make that read. The call passes only under the same history id, and the read begins after it.

**Tests.** `TestRestartedDisksCommitInAPartialPartition` fails in both cases without the fix. The script held in 3 of 3 runs.

**Cost.** Four calls a second until the confirmation. No release had the bug.
