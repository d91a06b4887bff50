# volumes-3: damage in an auxiliary file keeps an intact disk offline

**Found by** an independent model that tested real ext4 volumes.

**Symptom.** One cleared inode or unreadable sector, in an entry without object data, kept its disk offline until fsck.

**Cause.** As in [drives-3](drives-3.md), such a name can be neither removed nor renamed over. Each of these places took that error for a passing one.

| damage | fix |
| --- | --- |
| the inode of one identity file | Only the other is written, and its change time serves. If a conversion has skipped a copy, the higher version counts. |
| the sectors of both | They are written again from an intact index. A read error never makes the directory blank. |
| the ballast directory | `shardwalk-ballast-spare` is used until it is readable again. |
| the inode of a stop marker | It counts as a failed read in the index, which is withheld and healed. The marker cannot stay, because it would later hide damage in the entry after it. |
| the inode of one of Pebble's markers | The health check skips it. |
| the block of the index directory | The same as for a sector of one of its files. The salvage does without the payload log until that can be listed. |

**Tests.** `TestDamagedAuxiliaryEntryDoesNotKeepADiskOffline`, `TestUnreadableIdentityFilesAreRestoredOnlyFromAnIntactIndex` and `TestConversionThatSkippedTheFirstIdentityFileIsNoMixOfCopies` fail without the fix. The script held in 3 of 3 runs, without its case of the index directory's inode.

**Cost.** A few more lookups at each open. The blocks of an inaccessible ballast stay allocated until fsck.

**What remains.** With a damaged inode of `shardwalk-index`, or of both identity files, the disk stays offline until fsck or a replacement: `TestKnownBugDamagedInodesKeepADiskOffline`, and the script with `--index-inode`. Those entries cannot be renamed, so a fix needs second names in the format. That was not built: an old index that returns after a passing fault would lie beside the new one, and could be opened as complete.
