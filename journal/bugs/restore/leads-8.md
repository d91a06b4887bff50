# leads-8: a restore revives a revoked access key

Found by an independent model that followed other testers' leads.

**Symptom.** A key that was revoked after the backup worked again after the restore.

**Cause.** Revocations and rotations were only records on the restored disks.

**Fix.** Each node keeps them in `revocations.json` in its state directory, and the admin command makes all nodes read them. A node whose file is ahead of the records refuses the key, and stores the revocation again, or disables the key until its next rotation.

**Rejected and failed tries.** Disabling all keys at each cold start would stop every job after a power loss.

**Tests.** `TestRestoreRevivesNoSecret`. The script held in 3 of 3 runs.

**Cost and limits.** `key revoke` and `key rotate` wait up to 2 s for a silent node. A restore onto new machines has no such file, so the manual has a step for it. The first version broke [concurrent rotations](../cluster/placement-3.md).

**Why the rest cannot be fixed.** New machines get only the backup and the two files. Those are equal whether or not a key was revoked after the backup, and without a revocation the key must work. Disabling all keys whenever the state directories are empty would stop every job after each such restore, and after a restart of containers that keep no state directory.

## Fixed in 0.4.0 for new machines

[`shardwalk restore --confirm`](../../decisions/restore/restore-command.md) disables every stored key, so no state directory is needed: `TestRestoreOntoNewMachinesRevivesNoRevokedKey`, `TestRestoreServesTheBackupAndDisablesAccessKeys` and the script `operations/1b`.
