# manual-6: a recovery in a handoff empties a set whose old disks are intact

Found by an independent model that tested the procedures of the manual.

**Symptom.** All four new drives were replaced after a switch. `recover --confirm` reported no object, all 40 got 404, and the move then deleted the old shards.

**Cause.** A copy that is repeated after its release counts as blank. A recovery without survivors dropped every record of the blank disks, so the verification had nothing to read.

**Fix.** In a handoff, a recovery without survivors keeps those records, reports their objects, and disables their access keys. The set returns to its state at the switch, as the report says.

**Rejected try.** Counting a repeated copy as complete would let it vote without the writes that its predecessor had acknowledged.

**Tests.** `TestRecoveryWithoutSurvivorsKeepsWhatTheParentHas` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A key that was deleted after the switch returns with such a recovery.
