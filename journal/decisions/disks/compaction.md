# Compactions under the wave's writes

**Problem.** The wave's write p99 was 350 to 460 ms against a target of 250. A profile over time showed why: every 10 to 18 s,
compactions took 7 to 12 of 32 cores for 3 to 4 s, and the page rate fell to about a third. Wrong guesses before that: garbage
collection, group commit and the purge.

## The base level

With a 128 MiB base level, a disk's whole index was one level. Records and deleted payloads are scattered over it, so every second
flush rewrote all of it: 638 KB of level 0 pulled in 20 MB. All 384 disks receive the same rate, so they did it in the same seconds.

The first microbenchmark hid this, because its backlog made compactions large and efficient. `BenchmarkChurn` waits for them. One run each:

| keys, cache | L0 threshold / base level, MiB | compacted bytes a write | CPU a write, µs | get, µs | scan of 400, µs |
| --- | --- | --- | --- | --- | --- |
| 83,000, 8 MiB | 4 / 128 | 8,851 | 27.7 | 52 | 102 |
| | 8 / 128 | 4,533 | 18.4 | 49 | 107 |
| | 16 / 128 | 2,419 | 13.9 | 46 | 115 |
| | 4 / 16 | 2,703 | 14.6 | 38 | 110 |
| | 4 / 8 | 2,382 | 13.5 | 36 | 111 |
| | 4 / 4 | 1,108 | 11.3 | 33 | 121 |
| | **6 / 4** | 1,006 | 11.1 | 34 | 119 |
| | 8 / 4 | 759 | 10.4 | 34 | 125 |
| | 4 / 2 | 1,283 | 11.3 | 33 | 116 |
| 1.67 million, 32 MiB | 4 / 128 | 8,392 | 30.2 | 56 | 105 |
| | 4 / 4 | 1,671 | 12.8 | 44 | 125 |
| | 8 / 4 | 1,270 | 11.8 | 42 | 120 |
| | 8 / 16 | 1,652 | 12.7 | 40 | 116 |

The price is a scan that is 17% slower, because it seeks in more levels. Tables of 1 MiB gained nothing. Each disk of a set also got
another memtable size, so that they flush at different times. In a looped wave on a shared machine, the dips in the rate disappeared
and write p99 went from 183 to 102 ms.

## Tombstone density

In the microbenchmark, which does not purge, Pebble's tombstone density compactions cost nothing. On the cluster, compactions were still
7% of the nodes' CPU and wrote 100 to 360 MB/s, so each one was logged with its reason. 48 nodes, 3,000 writes a second, MB of output a second:

| | on (83 s) | off (138 s) |
| --- | --- | --- |
| records into the last level | 136 | 0 |
| other compactions | about 55 | about 50 |
| flushes | 31 | 27 |

A purge leaves a table of deletion markers that spans all records, and Pebble accepts a rewrite of 40 times its size. These compactions are now off.
A disk already compacted its records after purging half as many tombstones as it has records; it now does so after an eighth to a quarter, by disk index.
That bounds both the markers that a scan steps over and the rewritten records for each delete. The run above ended before the first of those, which add about 15 MB/s by calculation.

targets.md has the effect of both changes on whole waves.

## Not tried

- Keeping the change log out of the index. It is 40% of the flushed bytes, and is rewritten about twice.
- Skipping the purge's lookup of each record (2 to 3% of a node's CPU). The tombstone index implies the answer, but the lookup is the last guard against deleting a live record.
