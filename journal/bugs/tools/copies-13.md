# A skipped replacement let `--delete` remove the only copy

**Found** by an independent model that attacked the fixes of this release. The fix of [copies-5](copies-5.md) caused it.

**How it showed.** `z` was renamed onto `b` during the first listing. The second skipped `b` as recently written, and `z` was deleted.

**Cause.** That skip did not count the object as vanished.

**Fix.** It does.

**Cost and limits.** `z` stays until the next run.

**Tests:** `TestRenameOntoAnotherKeyDuringAListingKeepsTheObject`.
