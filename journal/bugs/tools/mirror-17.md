# A rotation during a run overwrote the only copy of a renamed object

**Found** by an independent model's test of 0.4.0.

**How it showed.** `latest` had become `old/1`, which became `old/2` during the run. `latest` was replaced and `old/1` skipped, with status 0.

**Cause.** Only deletes were guarded, and copies had no order.

**Fix.** `admitReplacement` makes a replacement wait for every copy that may have its old content. If that object vanishes, the run lists again. If it cannot be copied, the replacement fails. See [the decision](../../decisions/tools/sync-safety.md), which lists the finds against the first version.

**Cost and limits.** A replaced file is hashed if its size is that of another copy. A key can now fail because another has.

**Tests:** `TestRotationDuringARunKeepsEveryGeneration`, `TestOnlyCopyIsNotReplacedWhileItsNewNameCannotBeCopied`; `TestSwapAndBusySourceOfOneSizeAreCopied` guards the progress.
