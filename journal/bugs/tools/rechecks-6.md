# rechecks-6: `sync` missed a mapped overwrite on an overlay over tmpfs

**Found** by an independent model's test of the fix of [user-2](user-2.md).

**How it showed.** The source had `2`, and the backup kept `1` after status 0.

**Cause.** `FlushWrites` trusted every file system that accepted an `fsync`, except tmpfs and ramfs. An overlay passes that call to tmpfs, which succeeds and write-protects nothing.

**Fix.** A file is recorded from a read only on a file system that is known to keep change times and to write-protect its pages: ext4, XFS, Btrfs, ZFS, F2FS, NFS, SMB, CephFS, Lustre and GPFS. The list replaces the exceptions for tmpfs and for FAT, exFAT and FUSE ([rechecks-2](rechecks-2.md)). Only ext4 was run with a mapping here; the others are on the list from knowledge of their page fault handlers.

Two options were rejected by reading. The overlay's `upperdir` option names a path of another mount namespace in a container. A probe with `FIEMAP`, which tmpfs lacks, would trust an overlay with `volatile`, which drops every `fsync`.

**Test.** `TestOverwriteThroughAMemoryMappingOfAnOverlayOnTmpfsIsCopied` fails without the fix. The script held in 3 of 3 runs. The fake of `TestOverwriteThatKeepsTheTimeIsCopiedWithoutChangeTimes` now refuses the flush, as the kernel's wrapper does for FAT; the script of rechecks-2 covers real exFAT.

**Cost.** Every run hashes each source file on an overlay, on FUSE or on an unknown file system. An idle sync of 200 files of 5 MB from an overlay over ext4 to a directory took 1.16 to 1.35 s instead of 0.05 to 0.10 s, in four alternating runs on 5 cores.

**Not tested.** A program on an NFS or SMB server that maps the exported file itself. A client's `fsync` need not write-protect those pages.
