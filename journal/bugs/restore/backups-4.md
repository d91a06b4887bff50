# backups-4: a restore that overwrites files in place is not synced

**Found by** an independent model that tried to break the fix of [operations-2](operations-2.md).

**Symptom.** A backup was written over the disks with `rsync --delete --inplace`, against the manual. The cluster accepted it. A power loss 2 s after the copy lost all 5 restored large objects. The backup itself stays usable.

**Cause.** A disk recognized a copy by the times of two files, and this one changes neither.

**Fix.** Before the writable open of its index, a disk also syncs its files in two further cases:

- Its manifest marker is not the file that its last open created. Each open replaces that file, so any tool that returns a disk to an earlier boot has to create it again.
- An index file or a directory of shard files has a change time more than 1 s after the last write to the index. That covers files that were put back without the index.

The sync precedes the open, because a kill after the open would leave neither sign.

**Rejected.** One `syncfs` at every start took 2.5 s in one measurement on the shared file system of a nearly idle test machine, and would delay every restart there. Doing that only for mount points would miss a disk in a subdirectory of its drive.

**Tests.** The cases `in_place` and `only_shard_files` of `TestRestoredFilesSurviveAPowerLossAfterTheOpen`, on real ext4, fail without the fix. `TestOwnFilesDoNotCountAsCopied` covers an ordinary restart. The script and that of operations-2 held in 3 of 3 runs each.

**Cost** (by reading). An open reads the attributes of its index files and of 256 directories. It syncs needlessly if Pebble has started a new manifest during the last boot, which it does at 1 MiB, or if a killed disk changed shard files long after its last index write.
A shard file that is overwritten in place, with no other change, is not noticed: that would need the attributes of every shard file. Such files never change, so this is no restore, but at most a repair by hand, which needs a `sync`. [capacity-3](capacity-3.md) covers it for a disk that is a whole file system.
