# formats-3: a backup of 0.2.0 or earlier over later files of that release is not refused

The rest of [operator-7](../restore/operator-7.md).

**Symptom.** Such a directory was upgraded. With 0.1.0, the cluster listed the later state: 20,000 keys, where the backup had 10,000. With 0.2.0, the disks were withheld for a "damaged" journal in that run.

**Cause.** Those releases wrote no file that tells copies apart. The names are those of a backup that was refreshed in place, which must open, and for 0.1.0 so are the bytes. The new disk version does not help, since the mistake precedes the upgrade.

**Fix.** The file system's times differ. Pebble's last manifest marker is an empty file that was created in this directory, so it is not older by modification than by creation. The backup's marker was created after it, with an earlier modification time. Only that combination is refused, before the identity is rewritten.

**Rejected.** A checkpoint beyond the journal's end, or a short payload file, shows only some cases of 0.2.0 and none of 0.1.0. The order of creation alone also occurs when a refreshed backup is restored.

**Test.** `TestMarkerTimesShowABackupOfAnEarlierReleaseOverItsOriginal` fails without the fix. The script held in 3 of 3 runs, and in one with 0.1.0. A refreshed backup of each release still opened.

**What remains.** A copy that keeps no modification times, such as `cp -r`, leaves the times of a restored backup, and is not refused. A refreshed backup can be refused wrongly if it is restored under a clock that is earlier than its files.

**Since 0.4.0** such a directory, with two manifest markers, counts as a [copy](../../decisions/restore/restore-command.md): `TestBackupOfVersion2OverTheSameVersionIsACopy`. It serves nothing until an operator confirms a restore, and that still cannot tell it from a refreshed backup.
