# suspects-15: reformatted machines evict the intact added nodes

Found by an independent model that tested the project's own suspicions.

**Symptom.** The four first machines of a grown cluster were reinstalled, formatted by mistake and started early. They became an empty cluster, and the intact nodes went out of service.

**Cause.** A new incarnation needed only the sets of table version 0.

**Fix.** It also needs an answer from each node that the cluster file marks as added. One that has a table passes it on, and the formatted disks join as blank.

**Tests.** `TestFormattedNodesWaitForTheAddedOnes` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** A new cluster from an old file waits for all of its added nodes, and logs which. A file from before the growth bypasses the check.

**Why the rest cannot be fixed.** Take reinstalled and formatted machines with the first cluster file, which no other node calls. In one run this is the cluster's first start, which must create it. In the other the cluster has grown, and all added nodes are down. Their disks, files and messages are equal in both. The file's age is no evidence, since the manual lets a new cluster reuse old files.
