# 16.7 million records on a disk

Problem: a billion objects on the full rig are 41.7 million records on each disk, and nothing had been measured above 1.67 million. The targets for ten times that: a page and a write cost at most 1.5x, and an emptied disk heals in 15 minutes.

**Method.** `scripts/measure_density.sh`: 4 nodes with one disk each at 3+1, objects of about 64 bytes, all on one virtual drive. One cgroup gave the four nodes 3 GiB. Their own memory took 2.5 GB of that, which left 0.6 GB of page cache for 5.6 GB of tables. They ran on 8 cores of a machine whose load average was 240 to 440, so times are pessimistic and CPU times vary by a quarter between runs.

## What broke

| finding | change | effect |
| --- | --- | --- |
| The rebuild limit counted an object as 32 KiB: 34 minutes. | It counts 4 KiB. | None by itself: the rebuild was then limited by CPU. |
| The load fell from 15,000 to 3,000 PUTs a second. Disks above 8.4 million records had no key filter, and lookups of new keys took half of a node's CPU, all in the committer. | The filter is bounded in bytes, by the disk's share of the cache size. | Lookups fell to 2%, and the last 5 million objects loaded at 8,900 a second. |
| A rebuild goes by write id, and looked up each record twice, serially and at random. The catch-up searched the list of missing payloads for each new record. | That list has a copy of the record, and a new record is not searched in it. | The catch-up of 1.67 million records took 26 s instead of 45 s, under different loads. |
| Each object cost a call, a goroutine and an iterator on every disk of its set: 93 us on the healing node and 45 us on each source, at 11,500 objects a second. | Objects of up to 16 KiB are read 128 at a time, and 512 are in flight instead of 128. | 1.67 million objects voted after 15 s and were healed after 51 s, at a higher CPU priority and without the memory limit. |

Wrong guess: that the limit was the only obstacle to healing. Rebuilding in key order would also have avoided the lookups, but it would make every source read its payload log at random, so it was not built.

## Results

| | 1.67 million | 16.7 million | ratio |
| --- | --- | --- | --- |
| cold pass: CPU ms a page | 2.40 | 3.54 | 1.48 |
| cold pass: pages a second | 892 | 802 | 0.90 |
| fresh walks: CPU ms a page | 4.06 | 3.74 | 0.92 |
| CPU ms a write in consecutive steps of 25 s after a start, first run | 1.02, 1.01 | 1.24, 2.05 | 1.62 |
| the same, second run | 1.24, 1.26, 1.28 | 1.18, 1.93, 1.15 | 1.12 |
| write p99, ms, first run | 57, 67 | 454, 213 | |
| the same, second run | 624, 65, 51 | 1,637, 449, 354 | |
| an emptied disk votes, and is healed, after | | 183 s, 871 s | |

Pages meet the target, and healing barely does, in one run each. Writes meet it except in the second step. A profile of that step showed two scans of the whole index, by the build of the key filter and by the payload collector, which took two thirds of the node's CPU. The first runs after a start, and the second after garbage of a sixteenth of the log. The write p99 is 3 to 8 times that of the sparse disks. The likely cause is that the committer waits for the drive when it looks up an old record or splits a digest range; that was not isolated.

Not measured: 12+4, healing under client load, and more than 16.7 million records. A node's resident memory reached 660 MiB against a soft limit of 480 MiB. The digests and the filter of such a disk take about 45 MB each.
