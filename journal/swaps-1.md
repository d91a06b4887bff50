# swaps-1: a blank drive took the id of an absent drive that had been swapped

**Found by** a model that read the code, as a lead. A unit test showed it; it was not tried on real processes.

**Symptom.** Two drives of a node had changed paths. One was replaced while the other was absent. The new drive took the absent one's disk id, so that one was refused on its return. It changes no file there.

**Cause.** `listAbsentIDs` reserved the default id of a directory that it could not inspect.

**Fix.** It reserves the id that the directory last held.

**Test.** `TestBlankDriveLeavesTheIDOfAnAbsentSwappedDrive` failed before the fix.

**What remains (swaps-1b).** After a restart of the node, the last id is unknown. A record of it would be wrong after a swap while the node is stopped, and making a blank drive wait for every
failed one would stop ordinary replacements. Neither was built. Emptying the refused drive heals it, if its sets have a quorum.
`TestKnownBugBlankDriveTakesTheIDOfAnAbsentSwappedDriveAfterARestart` shows it.
