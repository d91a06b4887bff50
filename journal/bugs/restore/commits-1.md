# commits-1: a recovery gives up a whole index for one damaged write

**Found by** an independent model that tested the latest commits. The fix of [suspects-10](../disks/suspects-10.md) caused it; no release had it.

**Symptom.** With one flipped bit in each disk's last frame, `recover --confirm` lost 100 of 100 earlier objects.

**Cause.** A repeated frame that returns to its first block is followed by two end marks, and one of them overwrites its older copy. The recovery accepted only a single mark.
Erasing both would not suffice, because the frame's own header also says that its earlier entries were synced.

**Fix.** The recovery erases every such proof, unless a later frame exists.

**Test.** `TestRecoveryGivesUpOnlyTheLastFrame` fails without the fix. The script held in 3 of 3 runs.

**Cost.** The recovery gives up all entries of that frame, at most 4 KiB if there are several.
