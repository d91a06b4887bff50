# rejoins-4: a node that gets its first address back refuses its own drives

Found by an independent model that tested the fixes of recoveries and renames. A regression of the fix of [recovery-1](recovery-1.md), never released.

**Symptom.** Two added nodes got other hosts, and later their first ones again. They refused their current disks as those of a former machine. Two of three sets stayed unavailable across restarts.

**Cause.** The check for a missed rename ran on every directory. A set's subdirectory keeps the table under which it was first opened, with the first name. Recording that name again needed the very disks that were refused.

**Fix.** Only a drive's own table, which follows every adoption, is checked.

**Tests.** `TestCurrentDriveServesUnderItsFirstNameAgain` fails without the fix. The script `rejoins/4` held in 3 of 3 runs, as did `recovery/1`, `commits/2`, `commits/3` and `tables/1`.

**Limits.** By reading, a drive that was offline for the whole time under the second name is still refused until the first name is recorded again.
