# restores-5: a repeated `recover --delete-lost` hid an intact version

**Found by** a model that tested the fixes after 0.4.0. It was a gap in the fix of [procedures-3](procedures-3.md), which had recorded it as a cost.

**Symptom.** With a second set still down, the command failed and asked for a repetition. That put a marker above intact versions, and the runbook's `sync` reverted 4 to 7 of 22 keys to the backup.

**Cause.** The lost head was deleted, a marker added, and the marker removed. Only the first run's report knew that the last step was due.

**Fix.** Such a head is never deleted. One conditional write promotes its entry over it (`ReplaceLostHead`). After a failure the head is still lost, so a repetition finds it again.

**Rejected.** A refusal while another set is down would not cover an interruption.

**Test.** `TestRepeatedRecoveryPromotesTheIntactEntryOfALostHead` fails without the fix. The script held in 3 of 3 runs.

**Cost.** If the key's bucket is unknown to every set, the head stays, and the command reports an error.
