# operations-2: a power loss shortly after a restore destroys the set

**Found by** an independent model that tested the operator's procedures.

**Symptom.** A backup was restored with `cp -a` onto ext4. The cluster became healthy and acknowledged writes. After a power loss a few seconds later, the tables and identity files of all disks were empty, and the restored and the later objects were lost.

**Cause.** An open took the files that it found for durable. The copy had left them in the page cache.

**Fix.** The protocol state has a stamp of the last open: the identity file's change time plus the creation time of `manifest-tail`. If that differs, the open syncs the identity, the index and the shard files before it starts the boot. The second time covers `rsync`, which skips an unchanged identity file. Up to 256 entries are synced one by one, and more with `syncfs`.

**Rejected.** `syncfs` at every open, or for every new disk, would wait for all other programs on a shared file system. One `fsync` for each of millions of shard files would take too long.

**Test.** `TestRestoredFilesSurviveAPowerLossAfterTheOpen`, on real ext4. Its three cases fail without the fix, and the one with an unchanged identity also without the second time. The script held in 3 of 3 runs.

**Cost and limits.** The first start after a restore, an upgrade or a `chown` waits for the file system's writeback. If that takes over 20 s, `status` says meanwhile that the drive does not respond. A file system without creation times shows only a copied identity file. The simulation does not model this sync.
