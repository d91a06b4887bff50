# The number of data shards for small objects

**Problem.** A write needs `k + P` prepares (I1). With 12+4, `k = 12` waits for all 16 disks or re-encodes, while
`k = 8` takes the first 12 and stores more.

**Latency.** Two clusters of 16 nodes with one disk each ran at the same time on one virtual disk of a busy machine,
one with `--storage-small-object-bytes 0`. Each row is three alternating runs of
`bench load --objects 2500 --concurrency 16`; the slow disk is an injected slowdown of 10.

| disks | k | PUT/s | p99, ms |
| --- | --- | --- | --- |
| healthy | 8 | 587, 657, 570 | 51, 44, 58 |
| healthy | 12 | 653, 746, 601 | 47, 40, 60 |
| one slow | 8 | 662, 1,072, 1,084 | 58, 47, 61 |
| one slow | 12 | 376, 404, 458 | 109, 80, 102 |

With a slow disk, p99 is 1.06 to 1.13 times the healthy one for `k = 8`, and 1.7 to 2.3 times for `k = 12`; the target is
1.2. The rise in the rate of `k = 8` is probably the device time that the other cluster gave up. Healthy, `k = 12` was 5 to 14% faster.

**Space.** Computed from the measured 216 bytes that a disk spends on an object besides its shard
([disk-engine.md](../disks/disk-engine.md)), as stored bytes for each byte of the object:

| object | k = 8 | k = 12 | extra |
| --- | --- | --- | --- |
| 256 B | 15.5 | 14.8 | 4% |
| 2 KiB | 3.7 | 3.0 | 22% |
| 16 KiB | 2.2 | 1.5 | 43% |
| 256 KiB | 2.0 | 1.3 | 49% |

**Decision.** `k = N - 2P` up to 16 KiB, where the extra is at most 11 KiB an object. Set
`storage.small_object_bytes` to 0 where space matters more than write latency.
