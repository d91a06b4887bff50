# admin-8: a gateway's old cache file blocks a new cluster

Found by an independent model that tested the operator's tools.

**Symptom.** Storage machines were formatted again with the same files. They adopted the old table from a gateway's cache directory, and stayed unavailable with blank disks.

**Cause.** A formatted node joined any cluster with its files that it heard of.

**Fix.** It ignores a table from a node without drives, if no quorum has confirmed that table since the sender's start, and it has only the initial nodes and sets. A new incarnation needs a formatted quorum in each of those sets, so the old data is then lost already, exactly as in a cluster without gateways.

**Rejected and failed tries.** The refusal was first kept as the safe side, with a log line. That is right only for a table that names other machines, which may have the data.

**Tests.** `TestCachedTableOfAGatewayBlocksNoNewCluster` fails without the fix. `TestReinstallationOfTheFirstNodesAtEachStep` still requires the refusal during a move. The script held in 3 of 3 runs.

**Cost and limits.** The gateway itself stays out of service, and says why, until its cache directory is emptied. A gateway that kept running, or whose old cluster had grown, still makes the formatted nodes join with blank disks.
