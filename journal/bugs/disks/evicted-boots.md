# Evicted boots: an intact disk counted as an older copy, and an older copy as intact

**Found by** a model that read the fix of [storage-1](storage-1.md). The model that fixed it found the second case.

**Symptoms.**
1. A peer caught up from a boot that never voted. That disk then restarted 70 times, and was retired. When it returned intact while one other disk was down, it counted as blank, and the set had no quorum.
2. A drive with 64 past boots was replaced, and later put back. Its [sync mark](../restore/suspects-11.md) did not reveal that.

**Causes.**
1. A disk kept only the boot with which it had last voted. A peer's cursor can name another one, and an unknown boot is the evidence of a restore (I12).
2. With a full list of boots, an unknown boot with a low sequence number was taken for an evicted one. The log of a replacement starts again at zero.

**Fix.** A disk keeps each boot that its mark or a peer's cursor names. It learns the latter from the peer's registration and from the coordinator's checkpoints. An unknown boot now means a loss, unless the mark is [outdated](durability-1.md).

**Rejected without building it.** Ignoring unknown boots below the sequence number of the last eviction would have extended the second bug to cursors.

**Tests.** `TestRetiredDiskRestoresServiceAfterManyStarts` and `TestReplacedDriveWithManyBootsIsAnOlderCopy` fail without the fix. Neither case was run on real processes.

**Cost.** One field in the registration, an optional one in the stored state, and up to two more state writes after a start.
