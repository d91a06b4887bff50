# T4: three failed seeds that no script had reproduced

**Found by** [the long runs for 0.2.0](simulation-runs.md). A model that listed the known bugs noted that the explanations were unconfirmed.

## Seed 1076918

A ready disk lacked a shard. The trace suggested that a rebuild had outlasted the restore of its running disk, and 6d77544 fixed that with a unit test. Two scripts had not reproduced it.

**The explanation was right.** `TestRebuildThatOutlastsARestoreLeavesNoHole` delivers the first block of a rebuild, restores the disk, and delivers the others. Without
the fix the node becomes ready and the GET without another node gets 503, in 20 of 20 runs. With it, 20 of 20 pass. The broken variant is registered.

The first try at this script passed without the fix too, because it released the blocks once the disk voted again. A rebuild belongs to one boot, and the disk's supervisor cancels it at its next
check. In this schedule that is 50 ms after the disk reopens, and the catch-up begins only afterwards. The blocks must arrive in between.

The same hole can arise within one boot, which was not fixed: [simulation-1](simulation-1.md).
