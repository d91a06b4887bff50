# tentative-3: a renamed node kept refusing a blank drive that was mounted first

**Found by** an independent model that tried to break the fix of [rejoins-6](rejoins-6.md), whose cost it was.

**Symptom.** A renamed node started without drives. The blank one was mounted 3 s before the intact one, and stayed refused until a restart.

**Cause.** The check of a drive runs when it opens, and a refused drive stays open.

**Fix.** The node tests the condition of that refusal every second, and reopens the drive once it has ended. The drive then passes the same checks as one that is mounted second.

**Tests.** `TestRefusedBlankDriveServesOnceAnotherDriveProvesTheRename` fails without the fix. The script `tentative/3` showed the bug before, and held in 3 of 3 runs. `rejoins/6` held in one run.

**Cost.** None.
