# The cost of a small write on a disk

**Problem.** In 0.1.0 a PUT made five Pebble entries on each disk, and compactions rewrote its payload and its change log entry. That cost 35 device bytes for each byte of a 1 KiB object,
and on a shared virtual disk the wave spent most of its CPU time on syncs.

## Roofline

One 1 KiB object with a 100-byte key, on each of 16 disks:

| resource | least |
| --- | --- |
| syncs | two, shared with the batch |
| log | about 410 bytes: key 109, payload 176, record 59, write ids and framing |
| at rest | 176 bytes of payload, and about 120 of index for each time that it is flushed or compacted |
| sum | about 700 bytes, or 11 times the object, with no padding, no metadata and no compaction |
| CPU | one sorted insert, and a share of a write call. Measured: 7 µs for two skiplist inserts, mostly cache misses, of the 72 µs that a PUT costs for each disk |

The target of 12 therefore leaves no room for a compaction. The committer is a third of a node's CPU time, so even a free one would give 1.5 times the PUTs on tmpfs, not 1.7.

Device bytes for one synced write of 512 bytes, 11 ms after the previous one, on a loop device:

| file | ext4 | ext4 without its journal, as on the benchmark's machine |
| --- | --- | --- |
| appended | 18,022 | 8,738 |
| preallocated | 5,734 | 8,192 |
| overwritten | 4,096 | 8,192 |
| **overwritten, direct I/O** | 512 | 4,608 (the inode's time stamp is forced out) |

So the log must be recycled and bypass the page cache, which rules out keeping payloads in it for good. Small payloads are written twice; from 12 KiB on, a second sync is cheaper.

## Where payloads go

`BenchmarkWriteCost`, bytes passed to write calls for each PUT on one disk, one run each. All variants have the journal. They are in commit 3b7c9d8.

| variant | 136-byte shard: 83,000 / 400,000 objects | overwrites of 17,408 bytes: 2,000 / 16,000 objects | space for each of those |
| --- | --- | --- | --- |
| in the index | 1,265 / 1,527 | 85,471 / 143,515 | 20,386 |
| Pebble's value separation, reference depth 10 | 1,115 / 1,380 | 47,745 / 167,301 | 25,137 |
| the same, depth 1,000 | 1,115 / 1,380 | 37,168 / 41,981 | 37,408 |
| **payload log** | 1,068 / 1,309 | 21,030 / 21,433 | 36,420 |

Value separation still passes each payload through the log and the memtable: an overwrite took 260 to 660 µs of CPU time against 118 to 134.
The payload log pays with space, up to twice the live bytes while the drive has room.

The location has its own index entry, under the write id. Inside the record it would save an insert, but records would differ between disks, which breaks the digests of scans, and the collector would need keys.

| index, with the payload log | 83,000 / 400,000 objects |
| --- | --- |
| level 0 threshold 6, base level 4 MiB (0.1.0) | 1,068 / 1,309 |
| 6, 16 MiB | 1,008 / 1,163 |
| 6, 64 MiB | 1,008 / 1,366 |
| 12, 32 MiB; a scan seeks in more tables | 986 / 1,013 |
| 8, 16 MiB | 1,064 / 1,098 |
| **8, 16 MiB, Snappy** | 930 / 895 |

The read times of these runs varied more with the machine's load than between the variants.

## Pacing syncs

A sync on the shared virtual disk costs the node about 0.5 ms of CPU time. shared-device.md rejected a pause after each sync, because it would slow a device whose syncs are slow but cheap.
The pause now follows the CPU time of a sync instead. 32 nodes with 8 disks on 16 cores of a busy machine, 100 listers, 1,500 writes a second:

| interval | pages/s, series 1 | series 2 | write p99, ms | PUT/s of 128 clients on 4 otherwise idle nodes |
| --- | --- | --- | --- | --- |
| none | 3,200, 4,298 | 5,881 | 270, 207; 166 | 9,023 |
| 100 times the CPU time | 4,133, 4,685 | | 205, 215 | |
| 300 times | 5,704, 5,150 | 6,543 | 173, 183; 161 | 2,168 |
| **300 times, while the committer waits for a core** | | 7,752, 6,728 | 142, 160 | 8,626 |

**Wrong guess:** that the transport's batching shows a lack of CPU. It shows latency, which the pause itself sustains.

## Against 0.1.0

48 nodes with 8 disks on 32 idle cores, 50,000 objects, a looped wave of 7 s, three alternating runs. The new version includes the release's other changes, such as the reservations of I10.

| | 0.1.0 | 8204e3e |
| --- | --- | --- |
| tmpfs: load, PUT/s | 14,550, 20,220, 20,340 | 19,980, 19,630, 20,040 |
| tmpfs: GET/s | 28,160, 27,240, 28,660 | 23,860, 25,270, 26,230 |
| tmpfs: HEAD/s | 35,190, 32,070, 34,600 | 29,130, 30,230, 29,680 |
| tmpfs: wave, pages/s | 14,530, 16,160, 17,900 | 18,510, 18,470, 19,550 |
| tmpfs: peak memory of a node, MiB | 203, 201, 198 | 221, 212, 222 |
| virtual disk: load, PUT/s | 5,331, 5,262, 5,521 | 9,253, 8,690, 9,035 |
| virtual disk: device KiB for each PUT | 34, 33, 34 | 27, 28, 28 |
| virtual disk: wave, pages/s | 5,221, 5,811, 6,090 | 12,990, 12,140, 12,660 |
| virtual disk: wave, write p99, ms | 486, 482, 432 | 207, 213, 213 |

With so few objects each journal file is still new, and is first filled with zeros. By a profile, the disk's read accounts for a fifth of the added CPU time of GET and HEAD; the rest was not traced.

16 nodes with one disk each, on ext4 on a loop device:

| | 0.1.0 | new |
| --- | --- | --- |
| device bytes for each byte, 83,000 objects of 1 KiB, three runs | 30.7, 29.3, 31.9 | 18.5, 18.5, 18.6 |
| the same for 10,000 overwrites of 200 KiB, one run | 7.8 | 1.85 |
| tables of one disk | 37 MB | 7.7 MB |
| bytes read for each key of a cold walk, one run | 1,759 | 1,015 |
| healing an emptied disk, two runs | 12.2, 12.4 s | 12.2, 12.2 s |

**Wrong guess:** that two entries instead of five, and no hand-off to Pebble's log writer, would show on tmpfs. The three entries that went away had ascending keys, and were probably the cheap ones. The skiplist's share fell only from 13% to 10%.

## Not tried

- One journal for the disks that share a file system. It would divide the syncs by eight, but only on a test machine.
- Collecting records in a hash table and inserting them sorted when a scan arrives.
- Compressing journal entries.
