# operations-4: a change of `host` orphaned the node's state directory

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a change of `host` on the same machine, a node created a disk under the mount point of an unmounted drive, and a restore revived revoked access keys.

**Cause.** The state directory is `state/NAME`, and the name defaults to the host. The renamed node began with an empty one.

**Fix.** A node without a state directory renames the one that has the mount record of one of its disk paths and belongs to no node of the cluster file. If there are several, it exits and names them.
Earlier releases wrote those records too, so this works if the change coincides with an upgrade.

**Options that lost, by reasoning.** A directory named by cluster id and node index would be shared with a restored copy on the same machine, whose revocations would then reach the original.
A copy instead of a rename would leave a stale directory for a return to the former name, as in a restore with the backup's cluster file.

**Tests.** `TestRenamedNodeKeepsItsStateDirectory` covers the selection. The script showed the bug in 3 of 3 runs before, and held in 3 of 3 afterwards. The variant with a restore was not rerun.

A later check showed that the test fails if no directory is renamed, or if that of a listed node is. Only the scripts cover the call at a node's start.

**What remains** is in [operations-4b](operations-4b.md). In one run, a renamed added node whose only drive was not mounted created nothing under the mount point, and served once it was mounted.

**Later.** The [state directory](../../decisions/cluster/state-directory.md) is now named by cluster id and node index after all, and this search runs only in its migration. `TestNodeMovesTheStateOfAnEarlierReleaseAtItsStart` covers the call at a node's start, and fails without it. `TestStateOutlastsAChangeOfNameAndAllPaths` has the two cases that remained.
