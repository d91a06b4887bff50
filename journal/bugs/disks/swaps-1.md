# swaps-1: a blank drive took the id of an absent drive that had been swapped

**Found by** a model that read the code, as a lead. A unit test showed it; it was not tried on real processes.

**Symptom.** Two drives of a node had changed paths. One was replaced while the other was absent. The new drive took the absent one's disk id, so that one was refused on its return. It changes no file there.

**Cause.** `listAbsentIDs` reserved the default id of a directory that it could not inspect.

**Fix.** It reserves the id that the directory last held.

**Test.** `TestBlankDriveLeavesTheIDOfAnAbsentSwappedDrive` failed before the fix.

**After a restart (swaps-1b).** The last id was unknown then. An independent model that tested drive faults showed that on real processes, with a drive that was mounted 6 s late.
A node now records a path's id in its state directory once that differs from the default. The file lies beside the mount record, whose format is unchanged.
`TestBlankDriveLeavesTheIDOfAnAbsentSwappedDriveAfterARestart` failed before that fix, and replaces the expected failure. The script `sectors/6` held in 3 of 3 runs.

**What remains** (`TestKnownBugBlankDriveTakesTheIDOfADriveThatWasSwappedInTheSameStop`). If drives change paths, one is replaced and the other is absent, all within one stop of the node, the record is outdated like the default id before it. [tentative-2](../node-identity/tentative-2.md) covers drives that return to their first paths.
Making a blank drive wait for every failed one would stop ordinary replacements, and was not built. Emptying the refused drive heals it, if its sets have a quorum.
