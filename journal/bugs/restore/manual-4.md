# manual-4: a secret that was replaced before the upgrade returns with a restore

Found by an independent model that tested the procedures of the manual.

**Symptom.** Keys were rotated and revoked under 0.2.0, after a backup. After the upgrade and a restore, both old secrets worked.

**Cause.** The fix for [leads-8](leads-8.md) read the keys only on demand, and the records of earlier releases name no replaced secret.

**Fix.** A node reads the keys once at each start, and so [remembers each secret](sequences-5.md). A record with another secret that names no replaced one must be older, and its key is disabled.

**Tests.** `TestRestoreRevivesNoSecretFromBeforeAnUpgrade` fails in both cases without the fix. The script held in 3 of 3 runs.

**Cost.** One shared scan for each start of a node.
