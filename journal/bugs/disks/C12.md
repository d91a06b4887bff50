# C12: one large request took an exhausted disk offline

Found by a model that reviewed the write path, by reading.

**How it showed.** With the script of [storage-7](storage-7.md) and one small drive, that disk went offline for good.

**Cause.** A write-back, a page of a catch-up and a step of the orphan clean-up were each one journal entry of any size. An entry that cannot extend its file ends the boot.

**Fix.** A disk without its reserve splits those requests into parts of 6 KiB, and otherwise of 4 MiB. It gives each mutation of unknown size a batch of its own, and expires few marks at a time.

**Tests.** `TestLargeRequestsWithoutTheReserveExtendNoJournalFile`: without the fix, each of four requests grew a segment of 64 KiB to 221 to 450 KB.

**On the real programs.** In 2 of 2 runs the disk stayed online, and opened again after a restart.

**Cost and limits.** Such a disk syncs once for each part.
