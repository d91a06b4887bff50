# operations-4b and operations-4c: a renamed node did not find its state directory

**Found by** reading, as the rest of [operations-4](operations-4.md). The model that fixed them showed both on the processes of 0.3.1.

**Symptoms.** Four machines each got the next one's address, and a node created a disk under the mount point of its unmounted drive (4b).
A backup was restored onto the same machines with other hosts and disk paths, and a revoked access key worked again (4c).

**Cause.** A directory was recognized only by the mount record of a disk path, and only if no node of the cluster file had its name.

**Fix.** A node writes the cluster id, its index and its cache directory into the file `owner` of its state directory. Under a new name it also accepts the directory with that record. That covers gateways too.
The cache directory tells it from a restored copy on the same machine. A copy with the same cache directory was [owners-1](owners-1.md), since which only the revocations are copied from such a directory.

**Rejected try.** One empty file for each owner let a directory have two, if nodes that share the parent directory pass their names on. By reading, a node would then have taken the directory of a running one.

**Tests.** `TestStateDirectoryIsFoundWithoutMountRecords` fails without the fix. `TestRestoredCopyLeavesTheStateDirectoryOfTheOriginal` has the copy. Both scripts showed their bug in one run before, and held in 3 of 3.

**Cost.** One small file, which earlier releases ignore. It exists only after one start of this release under the former name.

**What remains.** A node whose name, disk paths and cache directory all change looks like a restored copy: `TestKnownBugNodeWithANewNameAndOnlyNewPathsLosesItsState`.
A node that takes the name of another node of its machine uses that one's directory: `TestKnownBugNodesThatExchangeNamesExchangeTheirState`. Exchanging the two would move a directory whose node may be running.
