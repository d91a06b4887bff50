# leads-3: a pause deleted the shards of a download

Found by an independent model that followed the leads of earlier testers.

**How it showed.** Two nodes were paused in turn for 25 s during a slow GET of an overwritten object, and the GET was aborted.

**Cause.** A renewal kept the files for only 20 s, and a resumed node collected them before the next one arrived.

**Fix.** Each download holds its own lease of 2 minutes, and releases it when it ends. After a gap between two collections, as after a pause of any length, a disk waits 10 s for renewals. A download of 16 MiB or more takes its lease at once, and a shorter one after 5 s, so that range reads cause no further calls.

**Tests.** `TestDownloadOfADeletedObjectOutlastsSuccessivePartitions` and `TestDiskWaitsForRenewalsAfterAGapInItsCollections` fail without the fix.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** If a gateway dies during a download, a deleted object keeps its space for up to 2 minutes. A disk that is cut off from the gateway for longer deletes its shard.

Some such limit must remain, also for an upload whose gateway pauses for over a minute. A disk receives the same from a dead gateway as from one that is paused or cut off.
If it waited for both, each crash would keep the space of its transfers for good, which was [storage-6](../disks/storage-6.md).
