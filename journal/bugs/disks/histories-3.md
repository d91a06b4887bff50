# histories-3: a disk with a new index waits for a sync of its whole file system

**Found by** the [last history check](../../reviews/final-check-0.3.2.md), while other tests saturated the machine's only drive.

**Symptom.** After `disk replace` or `recover`, disks stayed offline for 2 to 5 minutes, and `status` said that their drive did not respond. They returned by themselves. Three runs missed their deadlines.

**Cause.** A new index has no stamp of [operations-2](../restore/operations-2.md), so its disk counts as restored. Above 256 files it calls `syncfs`, which also waits for the writes of other programs.
The failed runs were not traced. The script delays only that call, and shows the same state on 0.3.2 and 0.3.1, but not on 0.3.0 or in its control, in one run each.

**No fix was tried,** because none could have been tested independently before the release. Left to try: skip the sync if this process has already opened the directory under the same identity file.
That covers `disk replace`. A disk that was withheld since its start may hold restored files, and needs the sync. The script is an expected failure.

## Fixed in 0.4.0

Four paths called `syncfs` on a disk's own files:

| path | fix |
| --- | --- |
| a new index had no stamp | An index that the open has created needs no sync, if this process has synced the directory under the same identity file. |
| Pebble had replaced the manifest marker ([suspects-19](../restore/suspects-19.md)) | The [creation stamp](../../decisions/restore/restore-command.md) shows an own directory. It also made `SyncedStamp` redundant, which every upgrade changed. |
| a shard directory changed over 1 s after the last write to the index, as before a kill | The changed entries are synced one by one. Only more than 256 cause `syncfs`, as after `chown -R`. |
| every start of a disk that has its own file system, for [capacity-3](../restore/capacity-3.md) | The same scan also looks at about 4,096 files of unchanged directories. |

The last is a trade. It now covers a disk in a subdirectory too (capacity-3b), but no longer every shard file of a large disk with its own file system, if single files are overwritten in place and no command follows. A stat of every file would make each start as slow as the disk is large.

**Tests.** `TestOwnFilesNeedNoSyncOfTheFileSystem`, the unchanged cases of `TestRestoredFilesSurviveAPowerLossAfterTheOpen`, and `TestShardFileRestoredInPlaceSurvivesAPowerLoss` with a subdirectory.
