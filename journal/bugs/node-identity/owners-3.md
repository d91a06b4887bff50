# owners-3: a node that returned to its first name kept refusing a drive

**Found by** an independent model that tried to break the fixes of renames and state directories.

**Symptom.** One drive of an added node was not mounted under its second name. Under the first name again, it stayed offline until another restart.

**Cause.** The drive was checked before the table had the first name again. [tentative-3](tentative-3.md) repeated the check only for the other refusal.

**Fix.** The node also reopens this drive, once the table has the name from the cluster file. It then passes the same checks as at a restart.

**Tests.** `TestDriveThatMissedARenameServesOnceTheNodeHasItsFirstNameAgain` fails without the fix. Its first version did not, because the simulation records no rename by itself. The script `owners/3` held in 3 of 3 runs, and `tentative/1`, `tentative/3` and `rejoins/6` in one each.

**Cost.** None.
