# A rebuild could count a read error on a drive without a fault

**Found** by an independent model's test of the change to [runs of stripes](../../decisions/growth/rebuild-runs.md). The cause is older than that change.

**How it showed.** In 1 of 26 rebuilds of two drives, `status` showed a read error until the node restarted, which tells an operator to check the drive. The error was the absence of a shard file. No data was affected.

**Cause.** The disk decided after a failed read whether it should have had the file. If the rebuild stored the file in between, the earlier absence counted. An upload could do the same.

**Fix.** An absence counts only between two lookups that both expect the file. After the first, the disk probes the file's last byte, and if that fails it looks again.

**Rejected:** a lookup before each read, which every successful read would pay for. A probe without the second lookup would count a file that was deleted and collected meanwhile.

The reads of the payload log already compare the location after a failure, and look again if it has changed.

**Test.** `TestAbsenceCountsAsAReadErrorOnlyWhileTheFileIsExpected` stores the file while the failed read is delayed. It fails without the fix, for a rebuild and for an upload, and checks that a lost file still counts.
The script counted no error in three runs of 20 rebuilds. That is weak evidence, because it usually passed before too.

**Cost.** One probe and one lookup for each read of a lost file.
