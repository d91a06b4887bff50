# manual-5: `disk retire NODE` races with itself

Found by an independent model that tested the procedures of the manual.

**Symptom.** With two disks of each set on the node, the command failed for 4 to 7 of 8 disks.

**Cause.** It retired all disks at once, and each retirement changes a boot that the other of its set has named.

**Fix.** Every disk command handles the disks of one set in turn.

**Tests.** `TestDisksOfOneSetAreHandledInTurn`. The script held in 3 of 3 runs.

**Cost.** The command takes as many rounds as the node has disks in one set.
