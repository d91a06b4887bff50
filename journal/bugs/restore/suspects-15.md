# suspects-15: reformatted machines evict the intact added nodes

Found by an independent model that tested the project's own suspicions.

**Symptom.** The four first machines of a grown cluster were reinstalled, formatted by mistake and started early. They became an empty cluster, and the intact nodes went out of service.

**Cause.** A new incarnation needed only the sets of table version 0.

**Fix.** It also needs an answer from each node that the cluster file marks as added. One that has a table passes it on, and the formatted disks join as blank.

**Tests.** `TestFormattedNodesWaitForTheAddedOnes` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** A new cluster from an old file waits for all of its added nodes, and logs which. A file from before the growth bypasses the check.

**Why the nodes cannot fix the rest.** Take reinstalled and formatted machines with the first cluster file, which no other node calls. In one run this is the cluster's first start, which must create it. In the other the cluster has grown, and all added nodes are down. Their disks, files and messages are equal in both. The file's age is no evidence, since the manual lets a new cluster reuse old files.

## The fix of the rest: an operator's command

That argument holds only while the nodes decide alone. The operator knows which of the two runs it is, so formatting now creates no cluster, and `shardwalk cluster create` does. The decision by consensus and its conditions are unchanged; only the timer that began it is gone.

| option | why it lost, by reasoning |
| --- | --- |
| `init --format --new-cluster` on every machine | It goes into the provisioning script, and then runs on every replaced machine. |
| `init` draws the incarnation and writes it into the cluster file | An old copy of the file has it too. |
| A marker beside the cluster file that refuses a second `cluster create` | The command may run on any machine, and the manual lets a new cluster reuse old files. |
| Requiring every storage node | One dead machine of 976 would block the deployment. A quorum of formatted disks in every set already means that no earlier cluster can serve on these nodes. |

The command also asks every storage node of its own cluster file, which may be newer than that of the formatted machines. It refuses if one has a table, and waits for each added one. The nodes' 503 names the command, with the condition that the cluster is new.

**Tests.** `TestFormattingCreatesNoCluster` is the former known-bug test. It gets `NoSuchBucket` when the nodes create by themselves. The older tests of reinstalled machines now run with an operator who wrongly repeats the command. `TestFormattedNodesServeOnlyAfterClusterCreate` has real processes. The script, which now formats with the first cluster file, held in 3 of 3 runs.

**What remains.** An operator who runs the command with the outdated file, while all added nodes are down, still gets an empty cluster. The intact nodes then go out of service, and keep their data.
