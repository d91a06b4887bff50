# procedures-7: `restore --confirm` checked no object if the backup had an unfinished move

**Found by** an independent model's test of 0.4.0.

**Symptom.** Exit status 1 with `set 0 does not serve`, and advice that was refused.

**Cause.** The move resumed at once, and replaced the sets that the survey had named.

**Fix.** The check covers each set's range of hashes, with whatever sets serve it, and waits for a switch.

**Test.** `TestCheckOfObjectsFollowsAMove`, whose method 0.4.0 lacks. The script held in 3 of 3 runs.

**Cost.** A set that switches during its check is read again.
