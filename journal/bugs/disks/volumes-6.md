# volumes-6: a rebuild into a later generation kept the old file

**Found by** an independent model that tested storage on real file systems.
 The fix of [discards-1](discards-1.md) caused it.

**Symptom.** A drive that was 58% full had a second generation of shard directories, and then lost its index. Healing filled it, and never ended.

**Cause.** Each shard was rebuilt into the new generation, and the old file stayed until its object was deleted.

**Fix.** Once this boot has written and synced the whole new file and its directory, the earlier ones are removed. Overwriting the old file in place would need no space, but an earlier generation exists because it could not be written.

**Test.** `TestPartialRebuildDoesNotHideAnEarlierGeneration` now expects the removal, and fails without it. It writes the old file again for its last step. The script held in 3 of 3 runs.

**Cost.** On such a disk, one `stat` and one removal for each generation, for each written shard file.
