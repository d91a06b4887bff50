# One hung read kept the replacement of an added node's drive from healing

**Found** by an independent model's test of 0.4.0.

**How it showed.** One read of a shard file hung, on a drive that had received its disk in a move. After a new drive was mounted there, the disk stayed `offline` with the error of the old one.

**Cause.** Such a disk is in a subdirectory, with a watchdog of its own. Only the watchdog of a drive's root directory gave up on a hung drive, and only if a call of the root hung too.
Here none did, so the root was opened on the new drive, while the subdirectory's supervisor still waited for the read in order to close its disk.

**Fix.** The watchdog of a subdirectory also notices the new mount. It detaches the old boot, which can then no longer reach the path, and restarts the drive's tasks. They open a new disk there.

**Rejected:** counting the hang for the root, which would then replace itself. By then it may be running on the new drive, and would be opened twice.

**Wrong guess:** that the rebuild was blocked. One of its tasks was, in a probe of the same file, but the next boot does not wait for that. There was no next boot.

**Test.** `TestNewDriveIsOpenedInPlaceOfOneThatHangsOnlyInASubdirectory` fails without the fix. With it, the script's disk was healthy 9, 9 and 11 s after the replacement.

**Cost.** None.
