# suspects-19: a backup over later files was accepted once Pebble had rotated its MANIFEST

Found by an independent model that read the guards for restores.

**Symptom.** A backup was copied over the disks without emptying them. They served the later state, keys of the backup were missing, and `status --check` succeeded.

**Cause.** A directory with two copies is refused if one of them was opened there. That was recognized by the creation time of the last open's manifest marker, but Pebble replaces the marker whenever its MANIFEST reaches 1 MiB. The directory then passed for a backup that was refreshed in place.

**Fix.** Each open leaves a [creation stamp](../../decisions/restore/restore-command.md) of its own, which Pebble does not touch.

**Tests.** `TestBackupOverADiskWithARotatedManifestIsRefused`, and the script `suspects/19`.

**Limit.** A file system without creation times, and a directory that only an earlier release has opened, still depend on the marker.
