# owners-1: a drill with the same cache directory took the original's state directories

**Found by** an independent model that tried to break the fixes of renames and state directories. It was a regression of [operations-4b](operations-4b.md).

**Symptom.** A drill ran on the original's machines with other hosts and disk paths. A key that it revoked stayed revoked in the original. If the operator deleted the drill's state directories, the original rebuilt an unmounted drive on the parent file system.

**Cause.** The owner record is equal for such a copy, which therefore renamed the original's directory. Nothing tells it from the real restore of operations-4c.

**Fix.** A node renames only a directory that has the mount record of one of its disk paths. From any other with its owner record, a new directory copies `revocations.json`.
A storage node does not start while such a directory has revocations or rotations that its own lacks. The error names both files and the remedy.

**Designs that lost, by reasoning.** Undoing the owner record revives the key of operations-4c. A copy without the refusal revives a key when the node returns to its first name and paths. Merging the files applies the drill's revocations.

**Tests.** `TestDrillWithTheSameCacheDirectoryLeavesTheStateOfTheOriginal` and `TestUpgradeDoesNotApplyTheRevocationsOfItsDrill` fail without the fix. The scripts `owners/1` and `owners/1b` held in 3 of 3 runs.
The first was changed: it accepts the refusal, and follows its advice. `operations/4`, `4b` and `4c` held in one run each.

**Cost.** Two starts need that manual step: after a drill that revoked or rotated a key and whose directories were kept, and after a return to a former name and former disk paths if a key was revoked or rotated in between.
A gateway is never refused. If it returns to a former name, it reads the later revocations from the cluster.

**What remains.** A drill that also has the original's disk paths still takes its directories, as in 0.3.1. The manual asks for another `STATE_DIRECTORY`.

**Later.** The [state directory](../../decisions/cluster/state-directory.md) no longer depends on names, so the copy and the refusal are gone. A drill on the original's machines needs its own `state_dir`, which the scripts now give it. One without it brought this bug back: see [owners-7](owners-7.md).
