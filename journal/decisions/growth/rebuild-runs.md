# The rebuild of large objects

## Problem

The rebuild of 16 MiB objects ran at 0.42 of [its limit](../overload/background-scheduler.md#measurements). The goal was 0.7. **It is missed: the rebuild now reaches 0.51 to 0.58.**

## Method

The programs behind that figure were not kept. `scripts/measure_rebuild.py` and `BenchmarkBlockReads` follow its description: 16 nodes with 2 disks each on tmpfs share 3 cores, and the limit is
what one process sends over TLS on them in reads of 128 KiB, divided by `k`. On a quiet machine they gave 70 and 71 MiB/s at a limit of 140 to 167, which is 0.45.

The time runs from the start of the emptied node until it is ready. Each rebuilt file must equal the deleted one, and at the end all objects are read without `P` other disks.

**All later runs are noisy.** The host of the virtual machine took up to 44% of its CPU time, and the limit at 12+4 varied from 43 to 236 MiB/s. So it is measured before and after each run.
For tuning, the share of AES-GCM in a profile was steadier: its work for each byte is fixed, and it is 42% of the limit's profile.

## Where the time goes

The cores are busy: 30 to 32 CPU seconds in 11 s. A tenth of the bytes is written after 1.7 s, nine tenths after 10.1 s, and the node is ready after 11.0 s, so there is no tail. The scheduler does not pace an idle cluster.
Percent of the CPU time of all nodes, in one profile each:

| work | before | runs of 8 stripes | in the limit's program |
| --- | --- | --- | --- |
| AES-GCM | 18.4 | 20.9 | 42 |
| the kernel's send and receive | 21.0 | 23.6 | most of the rest |
| copies in user space, and the rest of TLS | 14.2 | 15.3 | 9.5 for copies |
| reading the sources | 9.6 | 10.1 | none |
| checksums, decoding and writing | 6.3 | 7.5 | none |
| calls, opening files, and the disks' tasks | 19.1 | 12.1 | |
| the runtime's scheduler and monitor, in 16 processes | 10.0 | 9.2 | |

## Changes

| commit | change | its own gain |
| --- | --- | --- |
| 26bab6f0 | A call decodes a run of about 1 MiB of the shard, with the short last stripe. The window spans parts. Decoders take turns, under one limit for the node. | 16 MiB: 0.47 to 0.53 of the limit against 0.35 to 0.41, in three runs with a limit of 64 stripes and random decoders |
| d80e10e2, 25b8c943 | One disk is asked for the header, not 16. A local block changes its owner in place of two copies. They were timed only together. | 1 MiB: 23.2, 17.7, 20.3 CPU seconds against 29.8, 17.8, 26.9 |
| 83ad4815 | One decoding serves all disks of a node that lack the payload. | 4 nodes with 4 disks of one set each: 193, 158, 173 MiB/s against 54, 51, 61 with only the runs |

Old and new ran alternately, on new random data for each row. The layout is 12+4 on tmpfs unless the row says otherwise.

| case | before, MiB/s | after, MiB/s | before, share of the limit | after |
| --- | --- | --- | --- | --- |
| 600 objects of 16 MiB | 50, 53, 56 | 73, 76, 54 | 0.37, 0.41, 0.45 | **0.58, 0.57, 0.51** |
| 200 of them, on ext4 with the sources in the page cache | 22, 19, 22 | 21, 25, 33 | 0.32, 0.35, 0.36 | 0.37, 0.47, 0.53 |
| 150 of them, at 5+2 on 7 nodes | 101, 128, 96 | 153, 138, 127 | 0.49, 0.61, 0.40 | 0.78, 0.62, 0.59 |
| 100 of them, on 4 nodes with 4 disks each | 41, 63, 48 | 193, 158, 173 | 0.47, 0.52, 0.43 | 1.6, 1.4, 2.1 |
| 2,000 of 1 MiB | 12, 16, 13 | 14, 19, 17 | 0.14, 0.16, 0.15 | 0.17, 0.20, 0.21 |
| 2 of 1 GiB, in parts of 8 MiB | 15, 13, 17 | 21, 26, 13 | 0.24, 0.23, 0.28 | 0.34, 0.42, 0.18 |
| 2 of 1 GiB, in one part | 18, 26, 15 | 28, 33, 36 | 0.20, 0.28, 0.23 | 0.34, 0.40, 0.48 |

The limit assumes `k` transfers for each rebuilt byte, so it does not hold for the row with 4 nodes. With 2 objects, at most 8 runs are in flight, and the start takes over a second of each run.

With round trips of 2 ms and nothing else that takes time, in the simulated network, one object of 192 MiB took 18 ms instead of 128 ms, and in 24 parts 26 ms instead of 192 ms. Latency had bounded those at 125 and 83 MiB/s.
Real delayed links were not measured: the kernel had no `netem`, and 16 nodes did not become ready behind the delay line of the reproductions. Nor were throttled drives.

## What stands in the way

Work for each byte is 77% of the profile. **Without any cost for calls and scheduling, the rebuild would reach 0.65.**

- The limit reads no file, verifies nothing, decodes nothing and writes nothing. Those take 18%. Against a limit that includes them, the profile is at 0.68.
- The limit's few buffers stay in the cache. A decoder holds 12 MiB for a run, and a copy costs 2.7 times as much for each encrypted byte.
- An object of 1 MiB is a single stripe, so it still takes 12 calls for 85 KiB each. Only a call for several objects would change that.

## Options that lost

Each is a change of the two constants in `repair_segment.go`, with one profile.

| stripes in a run | in flight | AES-GCM, % | remark |
| --- | --- | --- | --- |
| 4 | 24 | 19.9 | Wrong guess: that a smaller working set would stay in the cache. Timed runs with 8 or 16 stripes in flight were no faster than before. |
| 8 | 64 | 20.9 | Only 8 of 15 decoders would work at once, which limits a set whose links are the bottleneck. So 128 was chosen. |
| 8 | 160 | 20.0 | |
| 11 | 88 | 22.8 | It fits these objects exactly, and makes each burst at a decoder larger. |
| 8, with `GOMAXPROCS=1` | 64 | 23.0 | [It costs clients more](../cluster/scheduler-threads.md). |

Not built: a chain in which each source adds its share to a partial sum. It keeps buffers in the cache, but sends as many bytes, and no failure could be handled by the existing read of a stripe.

## Costs

- **Memory.** The peak of a decoding node rose from 96 to 102 MiB to 118 to 129 MiB. That of the rebuilding node is the same.
- **Clients, until [24f26512](#single-stripes-beside-clients).** The scheduler counted a run as one step, so the same share rebuilt more, in larger bursts.
  Four closed-loop clients saturated the cores. The table has their rate and p99 during the rebuild, over those of the 5 s before it. The first figure of GETs and PUTs is for 120 objects, and the others are for 24.

| requests | rate, before | after | p99, before | after | rebuild's time, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| GETs of 16 MiB | 1.02, 1.23, 0.97 | 0.97, 0.84, 0.68 | 1.0, 1.1, 1.2 | 1.2, 1.7, 2.1 | 94, 7, 4 s | 40, 4, 4 s |
| PUTs of 1 KiB | 1.07, 0.79, 0.84, 0.76 | 0.85, 0.83, 0.83, 0.72 | 0.8, 1.3, 1.4, 1.1 | 1.5, 1.1, 2.0, 1.9 | 59, 9, 15, 10 s | 26, 8, 5, 7 s |
| pages | 0.84, 0.74 | 0.88, **0.42** | 1.3, 1.8 | 1.2, **7.5** | 12, 10 s | 6, 2 s |

  The worst run rebuilt its 32 MiB within a second.
- **Protocol.** `DecodeBlock` names several targets and stripes.

`TestOtherNodesDecodeTheBlocksOfARebuild` now expects a call for each run, not each stripe.

## Single stripes beside clients

Accepting that cost was wrong: on slow links it made GETs four times as slow ([refills-2](../../bugs/overload/refills-2.md)). Since 24f26512, a run is one stripe unless the cluster is idle.

The idle speed is kept. On a quiet machine, 400 objects of 16 MiB were rebuilt at 95, 103 and 99 MiB/s with that commit, and at 100, 104 and 97 without it, alternately. The limit was not measured there.

Pages of four clients during the rebuild of 24 such objects, over those of the 5 s before it:

| code | rate, busy machine | p99 | rate, quiet machine | p99 |
| --- | --- | --- | --- | --- |
| b0a7c5f1 | 0.61, 0.74, 0.77 | 2.6, 1.4, 1.2 | 0.53, 0.54, 0.43 | 7.4, 2.6, 15.6 |
| runs | 0.57, 0.84, 0.66 | 6.5, 2.0, 3.2 | 0.66, 0.72, 0.59 | 6.7, 3.9, 7.0 |
| single stripes | 0.74, 0.93, 0.62 | 1.6, 1.4, 2.8 | 0.64, **0.40**, 0.67 | 2.2, **21.1**, 5.4 |

**Wrong guess:** that the runs caused the fall to 0.42. b0a7c5f1 has it too, and it remains. Both worst runs rebuilt their 32 MiB in 1.2 s, so they hardly yielded.
It is not traced. The suspect is the start: a node takes the cluster for idle after the first poll of a peer without clients, and only 4 of its 15 peers had any.
