# Deleting raw S3 writes, and keeping the single malloc arena

## Problem

Both were added for 48 processes on one machine, on weak evidence ([page-rendering.md](../listing/page-rendering.md), [disk-engine.md](../disks/disk-engine.md)). Each was removed from one build, by itself.

## Measurements

A `dev` cluster of 16 nodes with 2 disks each, on tmpfs and 16 cores of a busy machine, built with cgo. `bench load --objects 100000`, then
`bench wave --cold --listers 64 --duration 4s --writes-per-second 1000`. Three runs of each build, in rotating order.

| build | server CPU of a PUT, ms | server CPU of a wave request, ms | peak node memory in the wave, MiB |
| --- | --- | --- | --- |
| with both | 0.84, 0.92, 0.94 | 0.62, 0.70, 0.62 | 200, 198, 207 |
| without raw writes and `MSG_MORE` | 0.90, 0.90, 0.92 | 0.65, 0.65, 0.73 | 211, 216, 220 |
| without the arena limit | 0.87, 0.91, 0.82 | 0.64, 0.61, 0.65 | 194, 209, 224 |

The CPU differences are within the spread of one build, which is too wide to exclude the 4% that the raw calls once gained.
`verify --scenario overload`, whose limit is 512 MiB, peaked at 409 MiB with one arena, and at 416 and 414 MiB without. The loop of several minutes that once reached 514 MiB was not repeated.

## Decision

The raw writes are deleted; commit ebbf8ce last had them.

The arena limit was deleted too, and that was a wrong guess: 100,000 objects on 2 disks a node are too few to fill the block cache, so `malloc` had little to fragment.
On the local rig (48 nodes of 8 disks, 1 million objects) the largest node then reached 517 to 526 MiB after six waves, against 415 to 429 MiB after four with 0.1.0, with similar Go heaps.
The journal's buffers, the key filters and the range digests are in the Go heap and so under its limit, and the memtables are in the budget. That leaves the arenas,
which [disk-engine.md](../disks/disk-engine.md) had measured at 514 against 465 MiB. The limit is therefore restored. Those waves were not repeated with it.
The packaged binary is static and never uses `malloc`.

Two raw calls on S3 sockets stay. Reads go through the descriptor, because I10 needs the kernel's timestamps. A page is sent with one `writev`, which a proxy on a shared machine gains from.
