# Deleting raw S3 writes and the single malloc arena

## Problem

Both were added for 48 processes on one machine, on weak evidence ([page-rendering.md](page-rendering.md), [disk-engine.md](disk-engine.md)). Each was removed from one build, by itself.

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

Both are deleted. Commit ebbf8ce last had the raw writes, and 5f0ab53 the arena limit. The packaged binary is static and never used `malloc`;
for a build with cgo, `MALLOC_ARENA_MAX=1` in the environment does the same.

Two raw calls on S3 sockets stay. Reads go through the descriptor, because I10 needs the kernel's timestamps. A page is sent with one `writev`, which a proxy on a shared machine gains from.
