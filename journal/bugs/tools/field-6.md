# `sync --delete` destroyed its source on a file system that ignores case

**Found** by an independent model's test of 0.4.0.

**How it showed.** On exfat-fuse, `sync work/data Work --delete` deleted `work/data`, with status 0.

**Cause.** That file system gives each spelling its own inode number. The same holds for any FUSE or network mount of a directory of the other side.

**Fix.** Paths that differ only in case are one, unless the parent lists both spellings. For the general case, the destination creates an entry, and the run looks for it in the source: one in `.shardwalk` for the top, and a temporary one in each directory whose time is that of the other side's top or mount point. Three layouts on bindfs were refused too.

**Cost and limits.** A few `mkdir` calls between directories of which one is not local. `--check` cannot probe, so it detects only spellings.

**Tests:** `TestOverlapUnderOtherInodeNumbersIsRefused`. Only the script reaches the check of spellings.
