# tentative-2: a blank drive took the id of a drive that had returned to its first path

**Found by** an independent model that tried to break the fix of [swaps-1b](../disks/swaps-1.md), which had moved the wrong guess to this case.

**Symptom.** Two swapped drives got their first paths back in one stop, in which one was also replaced. The intact one was mounted 6 s late, and stayed refused.

**Cause.** The record of the absent path still had the id of the other drive, so the blank drive took the intact one's.

**Fix.** If an absent path last held a drive from another path, both that id and its default are possible. A blank drive that could take the default waits for the mount, for up to 3 minutes.

**Rejected, by reasoning.** Without the timeout, a drive that has failed for good would keep another drive's replacement from healing.
Giving the id back later would discard what the new drive has acknowledged.

**Tests.** `TestBlankDriveWaitsForADriveThatReturnsToItsFirstPath` fails without the fix, and `TestBlankDriveServesWithoutTheAbsentDrive` bounds the wait. The script `tentative/2` showed the bug before, and held in 3 of 3 runs.

**Cost and limits.** On a node whose drives are served at each other's paths, a replacement can start 3 minutes later while another drive is absent. A mount after that time meets the old guess, like [the rest of swaps-1](../disks/swaps-1.md).
