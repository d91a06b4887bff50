# drives-3: one damaged inode took a disk offline every 2 s

**Found by** an independent model that tested drives.

**Symptom.** The inode of one shard file was cleared on ext4. Its disk went offline 26 times in 63 s, and never healed. The same damage to a ballast file or an obsolete file of Pebble kept the disk offline.

**Cause.** Such a name can be neither removed nor renamed over. The failure ended the boot, and the next boot repeated it.

**Fix.** If the lookup of a shard file fails too, the disk starts a new generation of directories, and rebuilds the shard there. It skips such a ballast file or obsolete file.

**Tests.** `TestFileWithADamagedInodeIsBypassed`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** One reopen, and one of the disk's seven further generations. The file stays until fsck runs.
