# `sync` missed an overwrite through a memory mapping for good

**Found** by an independent model's test of 0.4.0.

**How it showed.** A program stored to a page that was already dirty. The object kept `partial`, the file had `final`, and `sync` and `--check` exited with 0. This is the mapping's part of K7.

**Cause.** Only the first store to a clean page faults, and so sets the times.

**Fix.** `FlushWrites` has the pages written back before the read, which write-protects them. It uses `sync_file_range` on local file systems, because `fsync` would flush the drive's cache for each file. Elsewhere it uses `fsync`, which overlayfs and FUSE pass on. tmpfs has no writeback, so its files are never recorded from a read.

**Cost and limits.** Three system calls for each file that is read. An idle sync of 5,000 files of 2 KB from tmpfs takes 0.15 s of CPU time instead of 0.05 s, and that grows with the bytes.

**Tests:** `TestOverwriteThroughAMemoryMappingIsCopied`, on `TMPDIR` and on tmpfs.
