# Large objects and multipart uploads

## Problem

I1 needs k + P synced shards at acknowledgement, but a stream picks k before it knows which disks will last, and
the client's bytes cannot be read twice. Memory must stay bounded, and no disk or client may hold up the others.

## Decisions

**Re-encode from the disks.** A stream takes the highest k that the healthy disks allow. If a segment has fewer than
k + P shards at Prepare, it is read back and written with a smaller k. Always using k = N - 2P needs no fallback, but
stores 2x instead of 1.33x at 12+4. Starting a new segment at the point of failure would re-encode only the bytes
before it; it was not built, because a part would no longer be one file.

**Every attempt takes a new write id**, and hard-links the files that it keeps. The first plan repeated Prepare under
one id. A disk that missed the second Prepare would then serve a manifest that names deleted files. The same
mechanism completes a multipart upload, and moves a streamed body to another set when the cached bucket was stale.

**When to drop a disk.** A timeout for each block misses a disk that is steadily 10x slower. So a disk is charged for
the time in which the stream waits for it alone, and is dropped when that reaches about the cost of a re-encode:
300 ms plus 6 ms for each stripe, or an eighth of that if enough other disks remain. The constants are estimates.

Two wrong guesses, both about which disks count:

- Prepare returned at the first k + P replies. A dropped disk has nothing to sync and answers first, so every
  re-encode came up short again. Replies with missing files no longer count.
- A disk that is catching up stores blocks but refuses Prepare. With four of those, the stream dropped a slow voting
  disk as a spare, and no k could make up for it: 1 of 3,819 writes failed in a fault run on a CPU-starved machine.
  A test reproduces the same error this way. A re-encode now counts only the disks that confirmed the last Prepare.

**The buffer budget is per stripe, not per stream.** With a slot for each stream, slow clients hold the slots for
minutes. Stripes are granted in arrival order, readahead uses only half of the budget, and a client that blocks a
128 KiB transfer for a second is disconnected if another request is waiting. Uploads and downloads have separate
budgets, and a copy's reads may overdraw theirs; otherwise copies that hold one and wait for the other deadlock.

**A repeated completion** is recognized by the upload id in the object's manifest. A "completed" record would need
its own expiry, and would be missing after a crash between the two writes. The repeat fails once the key is
overwritten. Completion and abort are not mutually exclusive: both may succeed, and the object is then whole,
because it has its own links.

## Measurements

One process with 16 disks (12+4) on tmpfs, beside one MinIO 2025-01 process with 16 disks and EC:4. Servers and client
were pinned to 8 cores of a 32-core AMD EPYC VM **whose load average was 135 to 180**, so server CPU time is the
usable figure and throughput is only indicative. Distributed MinIO refuses loopback endpoints in a container, so no
layout with several nodes was compared.

One 1 GiB object, unsigned payload, variants alternated; three rounds (two for MinIO) of one PUT and two GETs:

| variant | PUT, CPU s | PUT, MiB/s | GET, CPU s | GET, MiB/s |
| --- | --- | --- | --- | --- |
| 1 MiB stripes, a new buffer for each block | 7.7 to 8.2 | 209 to 254 | 4.0 to 4.6 | 325 to 416 |
| 1 MiB stripes, pooled blocks | 6.2 to 6.5 | 264 to 309 | 2.1 to 2.4 | 537 to 604 |
| **2 MiB stripes, pooled blocks** | 5.3 to 5.7 | 299 to 349 | 1.8 to 2.0 | 555 to 666 |
| 4 MiB stripes, pooled blocks | 5.1 to 5.7 | 333 to 444 | 1.7 to 2.0 | 696 to 746 |
| MinIO | 5.8 to 6.0 | 241 to 253 | 1.5 to 2.0 | 504 to 583 |

Allocation and garbage collection were about 45% of a download's profile: a node's live heap is small, so gigabytes of
short-lived blocks keep the collector running. 4 MiB stripes save little more CPU time and halve the streams that fit
the budget. In a profile of an upload to 16 nodes the MD5 goroutine was busy 90% of the time, so MD5 bounds one PUT.

Objects of 2 KiB, 64 clients, two rounds, server CPU for each request:

| request | Shardwalk, us | MinIO, us | throughput ratio |
| --- | --- | --- | --- |
| GET | 705 to 863 | 2,118 to 2,476 | 1.9, 4.0 |
| HEAD | 651 to 890 | 1,364 to 1,892 | 1.2, 2.3 |
| DELETE | 754 to 1,030 | 6,268 to 7,076 | 4.2, 7.2 |
| PUT | 1,128 to 1,242 | 4,676 to 5,150 | 4.0, 6.1 |

## Not tried

- HEAD asks all Q disks for the manifest, and a small GET asks all Q for a shard, where 1 and k suffice. The payload
  lookup was 15% of a node's profile under small GETs.
- A disk formats the path of a shard file, opens it and closes it for every block.
