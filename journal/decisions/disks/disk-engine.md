# The disk engine

**Problem.** 16,000 small PUTs a second on 32 cores leave about 30 µs for one disk's prepare and commit, and
walks want 100 to 200 ns a key. A node has 512 MiB for 8 disks, and a full-size disk about 640 bytes an object.

All figures are from a 32-core AMD EPYC VM that was **heavily oversubscribed** (load average 15 to 200), without
cgo, on tmpfs unless stated. CPU times are inflated and rates mean little; only same-run comparisons count.

## Reads that never wait for a sync

Pebble shows a batch before it is synced, and a purge floor must be paired with exactly the data that it
belongs to. The options were chosen between by reading Pebble's source, not by timing:

| option | verdict |
| --- | --- |
| a snapshot after each sync | Simplest, but closing one runs the compaction picker, and batches hold only 1 to 6 writes. |
| a lock around `Apply` | Readers would wait for a WAL rotation, which syncs. |
| report the batch's keys as unsynced; a snapshot only for batches that change protocol state | Chosen. |

## Pebble options

`go test ./internal/disk -bench .`, each variant a concurrent process, with an 8 MiB cache. CPU for 83,000 keys, three runs:

| variant | put, µs | seek, µs | 60 keys, ns a key | 400 keys, ns a key |
| --- | --- | --- | --- | --- |
| columnar blocks, 32 MiB base level | 28, 27, 28 | 13, 19, 15 | 472, 762, 645 | 322, 319, 321 |
| row blocks alone | 27, 29, 27 | 18, 18, 12 | 609, 655, 557 | 318, 263, 260 |
| 128 MiB base level alone | 27, 29, 29 | 8, 11, 11 | 428, 480, 432 | 304, 258, 296 |
| **both** | 25, 27, 30 | 7, 10, 9 | 278, 448, 337 | 268, 228, 229 |
| both, 4 KiB blocks | 26, 29, 28 | 8, 12, 8 | 427, 400, 396 | 293, 304, 279 |
| both, L0 threshold 2 | 28, 30, 32 | 12, 11, 12 | 376, 501, 309 | 217, 263, 247 |

Single runs: no Bloom filters raised a put from about 27 to 44 µs; 32 KiB blocks doubled a get; Snappy, 4 KiB
index blocks, no read compactions and no table boundaries between keyspaces were within the noise. (Snappy's
apparent space saving came from the benchmark's zero-filled shards.)

At 1.67 million keys with the chosen options: 472 bytes an object with a 256-byte shard and a 40-byte manifest,
33 µs a seek, and 443 ns a key in scans of 400 (a 64 MiB base level: 467, 41, 527). That misses the scan target;
the cost is block cache misses, each a `pread`, a checksum and an allocation.

The row writer pools channels, which `testing/synctest` forbids across bubbles, so simulated file systems keep columnar blocks.

A put costs 56 µs in batches of 1, 29 µs in batches of 8 and 24 µs in batches of 64 (before the key filter).

## End to end

Runs of whole clusters varied by 50% with the machine's load. What worked: **give the nodes of one 48-node cluster
different variants by node index, and compare their CPU time** under `bench load`. Nodes of one variant agree within about 2%.

| variant | node CPU, relative |
| --- | --- |
| neither change | 1.000 |
| in-memory key filter (a new key needs no index lookup) | 0.916 |
| commit at the transport's batch interval (1.8 to 5.3 writes a batch) | 0.874 |
| **both** | 0.815 |
| both, interval doubled | 0.790; not taken, since it feeds back into the latency that sets it |
| both, 2 MiB memtables | 0.824, and 132 MiB resident instead of 200; taken where the cache is small |
| both, GOGC=300 | 0.812, and 299 MiB; not taken |
| both, GOMAXPROCS=1 instead of 2 | 0.632; not taken without a measurement of its effect on page latency |

The write relay then undid the batching: disk nodes made too few calls of their own to enable it, and wrote 1.1
frames a socket write. Carrying the caller's batch level in each request gave 7.6 frames and 10% less CPU, by itself.

Last runs, 48 nodes x 8 disks, 512 PUTs in flight:

| device | result |
| --- | --- |
| tmpfs, load average 50 to 90 | 6,530 PUT/s, 2.5 ms of server CPU each, 124 MiB resident. The target of 16,000 needs under 2 ms. |
| one virtual disk, load average over 130 | 1,400 PUT/s; an open loop of 3,000 PUTs and DELETEs a second was all acknowledged for 20 s, with a p99 of 832 ms. |

**Wrong guess:** that Pebble's own work would dominate. A node's code and data are cold whenever it is scheduled,
so the cost follows the number of wake-ups and of skiplist searches.

**Not tried:** a WAL written by the committer itself (two goroutine hand-offs fewer for each batch); keeping
uncommitted prepares in the change log (two of a put's five memtable inserts); a commit interval that follows the
sync latency where many disks share a device; a pool of reader goroutines whose stacks are already grown.

## Later changes

compaction.md replaces the 128 MiB base level chosen above.

| change | effect, by itself |
| --- | --- |
| the committer looks a key up with `Get`, which stops at the newest level that has it | not timed by itself |
| the key filter is built after 1/256 as many misses as keys, not 1/32; a restarted node had run without it for 40 s | a prepare's lookups fell from 6.4% to 1.1% of a node's profile in the wave |
| a read's goroutine grows its stack in one step | node CPU 0.95, 0.95, 0.95 with forced walks; 0.99, 1.00 with small objects |

## Memory of a build with cgo

A plain `go build` uses cgo, and Pebble then allocates with `malloc`. All memory figures had been from the static build; this one reached 514 MiB in a loop of 150 s.
In a mixed cluster, its memory outside the Go heap grew from 140-159 to 153-173 MiB within two minutes. With one glibc arena it stayed at 124 to 134 MiB, at the same CPU time
(0.95 to 0.96 of the static build's for both). The binary now sets that limit itself, and a loop of 7 minutes peaked at 465 MiB. Contention for the one arena was measured only with two threads.
