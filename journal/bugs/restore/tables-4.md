# tables-4: a handoff's recovery without survivors revives deleted buckets

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** Buckets were deleted and created again during the handoff of a split. After a recovery of the new set, about half had their deleted id again.

**Cause.** Since [manual-6](manual-6.md) the set keeps what it has copied again. That included the sibling's copies of the later decisions, which the recovery took for the decisions themselves, and so did not restore.

**Fix.** Only a bucket's own record counts as held.

**Tests.** `TestRecoveryWithoutSurvivorsRestoresALaterBucket` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None.
