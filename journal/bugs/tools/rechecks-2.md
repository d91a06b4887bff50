# An overwrite was missed on a file system without change times

The rule of [rechecks-6](rechecks-6.md) has since replaced this fix.

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** On exFAT, `cp -p` replaced a file by one of the same size and time. `sync` and `--check` exited with 0.

**Cause.** Such a file system reports the modification time as the change time.

**Fix.** On FAT, exFAT and FUSE, a file whose two times are equal is not recorded, unless the listing has found a file of that device whose times differ. Equal times are normal for a file that was just written, so the rule cannot apply to NFS, or to every FUSE mount.

**Cost and limits.** Every run reads all files of such a source. That was not measured.

**Test:** `TestOverwriteThatKeepsTheTimeIsCopiedWithoutChangeTimes`.
