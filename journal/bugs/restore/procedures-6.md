# Step 6 of the recovery runbook reverted intact objects

**Found** by an independent model's test of 0.4.0, twice: as procedures-6 and as mirror-12.

**How it showed.** After `recover --delete-lost`, the manual's `sync /backup/results s3://results` replaced 11 of 19 intact objects by their older backup, revived 20 of 20 deleted keys, and exited with 0.

**Cause.** `sync` copies every difference, and could not be limited to keys. No test ran the step with writes after the backup.

**Fix.** `recover --output` saves the lost keys, and `sync --keys-from --ignore-existing` copies only those that are still absent. A job that reads the cluster no longer follows the loss. See [the decision](../../decisions/tools/runbooks.md).

**Tests:** `TestRecoveryRunbookPutsBackOnlyWhatWasLost`, which runs the manual's commands; `TestKeyListOfARecoveryPutsBackOnlyLostObjects`; `TestIgnoreExistingKeepsAnObjectThatIsWrittenAfterTheListing`.
The script mirror-12 runs its own `recover`, so it now passes `--output`. It also counts a revived key as a failure, which it used to allow.
