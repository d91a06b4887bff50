# recovery-1: a former machine with a late drive takes its node back

Suspected by reading, and reproduced by the model that fixed [commits-2](commits-2.md).

**Symptom.** Four added nodes had moved to other hosts, and the other nodes had the outdated cluster file again. The former machines booted, and their drives appeared 3 s later. 19 of 40 acknowledged objects got 404. After a restart, the table had the former names, and the new machines were refused.

**Cause.** A node whose drives are offline adopts any table. It then gave that table to the late drive. With the new name on its drive and the old one in its file, it looked newly renamed.

**Fix.** A drive is refused if its table has the name from the cluster file, and the node's later table has another. After a restart, the rules of commits-2 apply. A table that a node reads from the decisions is now checked like one that a peer offers; that gap was only read.

**Tests.** `TestLateDriveOfAFormerMachineStaysOffline` fails without the fix. The script `recovery/1` held in 3 of 3 runs.

**Cost and limits.** While such a machine runs, nodes with the outdated file dial it instead of the new one, and find its disks offline.
