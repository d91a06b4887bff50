# suspects-9: deletes and listings failed after the free space vanished at once

Found by an independent model that tested the suspected bugs. It was known as C13.

**How it showed.** After each drive lost 3 GiB in one step, deletes failed after 15,500 keys, and the bucket's first page got 503.

**Cause.** The ballast for a compaction was added only below 2 GiB of free space. Without it the index filled up, a delete committed on too few disks, and the disks refused the write-back that each listing then needed.

**Fix.** A disk always keeps that ballast. While a flush waits for space, it refuses reservations earlier than commits and write-backs.

**Tried and rejected.** Refusing reservations as soon as a flush waited kept listings working on ext4 too, but allowed only about 1,450 deletes there.

**Tests.** `TestNearlyEmptyFileSystemKeepsRoomForACompaction` and `TestDiskRefusesReservationsBeforeCommitsWhileAFlushWaitsForSpace` fail without the fix. Two older tests need a disk without that ballast, and now get one from little free space instead of much.

**On the real programs.** The script with a shrunken tmpfs held in 3 of 3 runs. With ext4 filled by the superuser, listings worked in 3 of 3 runs, and deletes still failed after about 3,000 keys.

**Cost and limits.** Each disk preallocates twice its tables, up to 128 MiB. **Open:** after the superuser has used ext4's reserved blocks, an unprivileged node gets no freed block, so it cannot compact, and deletes end with 507 (`TestDeletesGoOnWithoutFreedBlocks`).

**An attempt at the rest.** The node could reuse the blocks of obsolete files instead of freeing them. An unprivileged process tried that on an ext4 of 256 MiB that root had filled. It could write 1 MiB to a preallocated file, and overwrite it. After it had shortened the file to 300 KiB, it could write only those, and after a truncation to zero nothing. Pebble needs each table to have its exact size, so every reuse would lose blocks, and the deletes would end a little later. Padded tables would need a new disk format, and were not built.

A second attempt looked for a call that gives a file a new size and keeps its blocks, on an ext4 that root had filled. `FALLOC_FL_ZERO_RANGE` keeps both size and blocks. After `FALLOC_FL_COLLAPSE_RANGE` or a truncation, an immediate preallocation got `ENOSPC`. `EXT4_IOC_MOVE_EXT` into a sparse file moved no block. So only padded tables remain, and every reader of tables would have to learn their true size.

**A third attempt fixed the script.** Both earlier ones tried to live with the deficit. But it is finite, and statfs tells its size: while any space is available, free less available blocks is the superuser's reserve.

| change | script with ext4 filled by root, 40,000 deletes |
| --- | --- |
| none | 507 within 6,000 keys |
| free ballast until the deficit is repaid, if half of the spare ballast suffices | 507 within 6,000 keys in 3 of 3 runs, although the deficit was gone after the first health check |
| also compute the deficit, instead of probing for it | all deleted in 3 of 3 runs |

The wrong guess was that the deficit caused all of it. The probe frees a small ballast file and looks whether space appears. Once flushes had taken those files it freed nothing,
and reported a deficit on any exhausted ext4, also one that an ordinary user had filled. The disk then kept the large ballast files that it needed.
`TestBallastRepaysASmallDeficitOfTheSuperuser` and `TestExhaustionByTheOwnerIsNoDeficitOfTheSuperuser` each fail without their half.

**Still open:** a deficit above half of the ballast, which is at most about 65 MiB, and a disk that opens during a deficit and so does not know the reserve.
Keeping a ballast as large as the reserve would end the first, at 5% of every drive for operators who have skipped the documented `mkfs.ext4 -m 0`. It was not built.

**The repayment drained the ballast.** An independent model found that the limit of one half applied to each health check by itself. A program of root that kept writing took the blocks of each repayment,
so three rounds left 3 of 15 MiB, and deficits under 512 KiB could take the last spare file. The limit now covers all repayments until the disk has half of its reserve again (`TestRepeatedDeficitsOfTheSuperuserLeaveHalfOfTheBallast`).

That limit alone made the script fail in 4 of 4 runs on a loaded machine, against 1 of 3 without it. The count of ballast files showed why: `dd` was still running at the first repayment and took it, so that the fix had depended on a second one.
A deficit is now repaid only after it has not grown for 5 s. The script then held in 6 of 6 runs (four of them ended after 9,000 deletes), with one repayment.

**Restarts during a deficit** are still limited. Each open takes four small ballast files, and the blocks of the files that it replaces go to the superuser, so the third or fourth start leaves the disk offline (`TestKnownBugRestartsDuringADeficitLeaveTheDiskOffline`).
Renaming large ballast files for the MANIFEST and the OPTIONS file gained one start, after which the journal had no space. It was dropped, because it spends the collector's ballast.
