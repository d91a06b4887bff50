# simulation-2: a ready node refused commits

**Found by** the simulation: seed 10 failed in 1 of 24 runs. No release has the bug, which came with a fix of [suspects-6](../restore/suspects-6.md), 2509e8f.

**How it showed.** All nodes were ready and one was paused. CompleteMultipartUpload got 503, because another node's disk refused its commit.

**Cause.** Since that fix, a node's disks refuse commits until it has scanned a quorum of the set that holds the tables. Readiness did not wait for that scan. The node had started during a
one-way partition, so the scan lost a message and waited 10 s for its timeout. The disk caught up meanwhile. A rolling restart that relies on `/-/ready` could have stopped writes for that long.

**Fix.** Readiness waits for the flag that the commits check.

**Test.** `TestReadyNodeAcceptsCommits` fails in 10 of 10 runs without the fix. Its first version dropped every scan of the node, and passed without the fix; only that one scan may be lost.
`TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket` drops those scans and waited for readiness. It now waits for healthy disks, and catches its broken variant in 10 of 10 runs. No script shows the bug on real processes.

**Cost.** Such a node is ready up to 10 s later. A node that starts while that set has no quorum is not ready until it has one.
