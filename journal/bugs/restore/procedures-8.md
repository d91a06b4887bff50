# procedures-8: a gateway that had missed a restore was ready, and served nothing

**Found by** an independent model's test of 0.4.0.

**Cause.** A node without drives needed no confirmation of its table, and its peers' refusal counted only without one.

**Fix.** A gateway is ready once it has the last cluster restart. If it has met another lineage, it must also reach a quorum of its own, which covers one that ran throughout the restore.

**Wrong guess.** The first fix changed `IsTableKnown`, for which the simulation waits. `TestFirstRequestOfAGatewayFetchesTheHistory` then lost its precondition, so only `/-/ready` has the stricter check.

**Test.** `TestGatewayThatHasMissedARestoreIsNotReady` fails with the old condition. The script held in 3 of 3 runs.

**Cost.** A gateway that starts while the set with hash 0 is down is unready. It could not write then either.
