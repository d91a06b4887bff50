# A journal that proves its end

**Problem.** In 0.2.0 unused journal space was zeros or stale entries, so zeroing the last entries and the heartbeat after them looked like a shorter log. With that damage on four disks,
acknowledged objects answered 404 after a clean stop, and nothing was logged. Entries were also aligned to 512 bytes, so each append put up to seven synced entries at risk in its 4 KiB sector.

## Noticing a lost end

| option | verdict |
| --- | --- |
| a mark elsewhere, at a stop and when idle | After a kill under load, all entries since the last mark could still vanish. |
| that mark with every append | A second device write for each sync. Not built. |
| **a checksummed header in every block, from the file's creation on** | No further write. A block without a header is damage, and two of them after the end may hide two writes. |

After a crash, two damaged blocks after the end count as a loss even if they were unused ([review](../../reviews/review-journal.md)). A clean stop also writes a checkpoint, so that damage in its entries costs nothing.

Four disks at 3+1, all damaged from the second last PUT on. The results are those of GETs of the last two objects:

| end, zeroed bytes | 0.2.0 | now |
| --- | --- | --- |
| stop, 8 KiB | 404, no log line | 200 |
| stop, the rest of the file | 404, no log line | 503, logged |
| kill, 16 KiB | 404, no log line | 503, logged |

## Torn sectors

A block can be rewritten only if its entries have another copy. Small entries are therefore packed by alternating between two blocks, which repeats bytes, and larger ones start a block, which wastes space.

Device bytes for each PUT and disk, for `bench load --tiny` on four nodes at 3+1, on ext4 on a loop device. One run each, which includes the first filling of the journal's files:

| a frame is repeated up to | 1 in flight, 20,000 objects | 16, 60,000 | 256, 150,000 |
| --- | --- | --- | --- |
| 0.2.0 | 1,737 | 792 | 803 |
| never | 6,337 | 2,937 | 865 |
| 1 KiB | 2,273 | 1,940 | 717 |
| 2 KiB | 3,282 | 1,214 | 812 |
| 4 KiB | 5,343 | 1,599 | 848 |
| **two sectors, with checkpoints by entry bytes** | 2,729 | 980 | 698 |

**Wrong guess:** that a block for each entry costs no bytes, because only its used sectors are written. Checkpoints followed the journal's space, so flushes, compactions and new files multiplied.
They now follow the entries' bytes, up to 24 MiB of space, and the change log's limit doubled to 128 MiB. With 1 in flight, 630 of the added 990 bytes are the one-time growth from 8 to 20 MiB.
A longer run, with 2 in flight and 40,000 objects, gave 2,499 against 1,484, of which that growth is 310. The loop device counts 512-byte sectors; a drive with 4 KiB sectors writes one for each small batch in either version.

Old and new alternately, with the default objects, on a 32-core machine with a load of 35 to 50:

| | 0.2.0's journal | new |
| --- | --- | --- |
| loop device, 16 in flight: device bytes for each PUT and disk | 4,328, 4,497, 4,267 | 4,165, 4,015, 3,661 |
| the same: MiB of journal at the end | 19, 21, 12 | 48, 48, 32 |
| virtual disk, 16 in flight: PUT/s | 2,391, 2,870, 2,832 | 2,913, 2,451, 3,043 |
| virtual disk, 256 in flight: PUT/s | 10,687, 12,040, 11,367 | 13,693, 13,107, 11,866 |
| tmpfs, 16 in flight: PUT/s | 5,258, 8,787, 7,299 | 8,782, 4,381, 7,829 |
| tmpfs, 256 in flight: PUT/s | 16,054, 14,463, 14,840; 13,772, 9,086, 7,489, 9,485 | 5,896, 14,602, 9,210; 8,768, 7,833, 8,456, 13,908 |
| tmpfs, `BenchmarkPut`, batches of 1: CPU µs | 43, 36, 39 | 43, 41, 44 |
| tmpfs, `BenchmarkPut`, batches of 64: CPU µs | 15.1, 14.7, 15.3 | 13.8, 12.7, 13.3 |

The cluster's rates on tmpfs varied by a factor of two within each version, so they settle nothing.

## Syncs that miss an error

A shard file was closed after each block, and opened again for its sync. A repeated prepare also succeeded after a sync that had failed for lack of space.
The descriptor that wrote a file now stays open until its sync, and any failed sync ends the boot. An upload that idles for 5 s is synced and closed. Beyond 246 open files on a disk, fewer under a low descriptor limit, each block is synced.
Uploads of 16 MiB ran at 702, 705 and 642 MiB/s on the virtual disk, against 643, 697 and 639.

The journal's sync at an open can miss an error too, but the replay reads from the device. Pebble's `MANIFEST` is now evicted from the page cache before it is read.
