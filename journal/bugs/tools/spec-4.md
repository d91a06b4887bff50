# `sync` to a FUSE mount synced no data

**Found** by an independent model's test of 0.4.0.

**How it showed.** After status 0 and a power loss, all 40 files on mergerfs over XFS were empty, 20 of which had had a durable copy.

**Cause.** The kernel answers `syncfs` itself, and does not ask the daemon.

**Fix.** Unless the file system is known to be local, each file is synced before its rename. After a batch of renames, the files are synced again, and so are their directories. A daemon need not implement the sync of a directory, and that of the file commits its rename on a journaling file system. A delete syncs its directory, and a comparison the file that it accepts.

**Cost and limits.** 5,000 new files of 2 KB on bindfs took 10.4 to 12.6 s instead of 2.8 to 4.7 s, on a busy machine. NFS and overlayfs pay the same calls, unmeasured.

**Tests:** `TestEachFileIsSyncedWhereTheSyncOfTheFileSystemMayDoNothing`.
