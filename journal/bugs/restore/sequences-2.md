# sequences-2: a given-up drive deletes a bucket in a second recovery

Found by an independent model that tested sequences of faults and commands.

**Symptom.** A bucket was created again after a recovery. A drive from before that recovery was present in a second one, after which the bucket and its 100 intact objects got 404.

**Cause.** The fix for [admin-11](admin-11.md) kept such a drive from being a survivor, but the survey of bucket records read every disk. The old drive had a deletion of the name in a higher slot.

**Fix.** The survey skips each disk that has missed a finished recovery, also one that already counts as blank.

**Tests.** `TestSecondRecoveryTakesNoBucketRecordFromAnExcludedDisk` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** [admin-11](admin-11.md) has the case in which no disk remains that knows of the first recovery.
