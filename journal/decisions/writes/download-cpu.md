# The CPU time of large downloads

## Problem

A GET of 16 MiB or 1 GiB took 1.15 and 1.45 times MinIO's CPU. The goal was 0.85 of that, with TLS and checksums unchanged.
In a profile of 16 nodes, encryption was 10% and hashing 2%. Copies in user space were 15%, and the kernel's copies and page
zeroing 18%. About half did not depend on the bytes: calls, wake-ups, opening a file for each block, and the runtime's monitor.

## What each change gains

Five clusters of 16 nodes at 12+4 ran at once, on the machine of [ranged reads](ranged-reads.md#method). Each row adds to the one
above. Figures are server CPU for each GET over that of ce30e5b5, in three runs.

| change | 16 MiB, 4 in flight | 1 GiB, 1 in flight |
| --- | --- | --- |
| the changes for ranged reads, and other work since ce30e5b5 | 0.92, 0.93, 0.94 | 0.90, 0.88, 0.89 |
| a block's buffer changes owner in place of three copies; a frame of one block takes one socket write and read, not two | 0.88, 0.86, 0.88 | 0.86, 0.81, 0.84 |
| one `sendmsg` for up to 512 KiB of the response | 0.84, 0.84, 0.85 | 0.82, 0.79, 0.81 |
| one call to each disk for four stripes | **0.80, 0.81, 0.80** | **0.62, 0.60, 0.61** |

PUTs of both sizes took 0.88 to 0.97 with all of them. The median latency of the GETs was 0.93 to 1.03.

A run of stripes needs no new message. It is contiguous in each shard file, and decodes as one long block, whose checksums
in between are ignored. The first stripe is still read alone, so the first byte comes no later. That and the last, partial
stripe are why 16 MiB gains less.

## Wrong guesses

- **"Three of seven copies are three sevenths of `memmove`."** It fell only from 15% to 11%. The copy that first touches a
  cold buffer pays for the cache misses, whichever one that is.
- **"Runs gain nothing."** The first comparison gave 0.81 and 0.94 against 0.83 and 0.89. The machine's load average was above 200, and
  for the second pair `perf` was attached to only the new cluster.

## Not tried

- Kernel TLS, or a record layer without the two copies on each side that `crypto/tls` and its memory socket make.
- A cache of open shard files. It needs descriptors and eviction on every delete, and runs have removed most of the opens.
