# T4: three failed seeds that no script had reproduced

**Found by** [the long runs for 0.2.0](../../reviews/simulation-runs.md). A model that listed the known bugs noted that the explanations were unconfirmed.

## Seed 1076918

A ready disk lacked a shard. The trace suggested that a rebuild had outlasted the restore of its running disk, and 6d77544 fixed that with a unit test. Two scripts had not reproduced it.

**The explanation was right.** `TestRebuildThatOutlastsARestoreLeavesNoHole` delivers the first block of a rebuild, restores the disk, and delivers the others. Without
the fix the node becomes ready and the GET without another node gets 503, in 20 of 20 runs. With it, 20 of 20 pass. The broken variant is registered.

The first try at this script passed without the fix too, because it released the blocks once the disk voted again. A rebuild belongs to one boot, and the disk's supervisor cancels it at its next
check. In this schedule that is 50 ms after the disk reopens, and the catch-up begins only afterwards. The blocks must arrive in between.

The same hole can arise within one boot, which was not fixed: [simulation-1](../disks/simulation-1.md).

## Seeds 1003386 and 1003575

A set never healed, and both were attributed to "one of the two causes" that ee383cf fixed. Each was run again in the scaled build of 514e988, with one half of that commit at a time.

| seed | failures at 514e988 | with the sync of replayed segments | with the trim of an unreadable log | trigger |
| --- | --- | --- | --- | --- |
| 1003575 | 21 of 30 | not run | 0 of 30 | Every failed run flips a bit in a journal file. |
| 1003386 | 20 of 500 | 0 of 500 | 0 of 500 | A sync of the journal fails, the disk reopens, and a later power loss leaves a gap in its log. |

The first guess for 1003386 was a kill or a flipped bit, as in the other seeds, and its traces have neither. A failed sync leaves unsynced bytes just as a kill does. Either half of the fix covers it.
