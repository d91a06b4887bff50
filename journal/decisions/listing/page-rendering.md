# Rendering each page, or caching its XML

Problem: the wave sends 400,000 pages of 290 KB. The ceiling spends 0.23 ms of server CPU on each, nearly all in the socket write. Whatever rendering costs comes on top.

**Method for small effects.** The machine was shared, and whole runs varied by tens of percent. So node `i` of one 48-node cluster ran variant `i mod k`, and the median CPU time of each variant's nodes was compared within the same wave (192 listers, 1 million objects, no writers, three waves). Two variants that made no difference agreed within 1%.

| try | result | kept |
| --- | --- | --- |
| Templates with fixed offsets, hex by 64-bit lanes, a cache of dates, and escape flags computed when the block is built | 79 us a page on a busy machine | yes |
| Sizes and times formatted without branches | 79, 81, 94, 59 us before; 71, 71, 47, 54 us after, alternately | yes |
| A 32 MB cache of rendered runs of 32 entries on each gateway, shared by its 4 listers (commit b62b976) | node CPU 1.15, 1.15 and 1.14 times that of rendering | no |
| Header and body in one `writev`, where `net/http` makes two writes (commit 2409407) | node CPU 1.03, 1.04 and 1.02 times | no |

Wrong guess: the rendered cache should have saved three quarters of the rendering. It cost more instead. The likely cause is memory traffic: a block is 52 bytes a key and its XML 290, and 48 processes share 32 MB of L3 cache, so a cached run is written to memory and read back where a rendered one stays in L2. It could still win with hundreds of listers in step on one gateway; that was not measured.

The single write was expected to save a wake-up. The method sees only the server's CPU, so a gain in the client would be missed, but the server's cost rose and the code was dropped.

## Whole waves

The mixed cluster cannot see the client, so two socket changes were later timed by whole cold waves, in turn, on an idle machine:

| variant | slowest pass, s | server CPU, ms a page |
| --- | --- | --- |
| unchanged | 13.8, 13.6, 13.4 | 0.71, 0.71, 0.71 |
| S3 sockets without the scheduler's system call hooks, as RPC already had | 13.3, 13.0, 12.8 | 0.69, 0.68, 0.68 |
| **the same, and `MSG_MORE` on the header's write** | 13.0, 12.5, 12.6 | 0.68, 0.66, 0.66 |
| profile-guided optimization alone | 13.5, 12.9, 12.1 | 0.71, 0.68, 0.64 |
| control: a higher relay limit, which this load hardly reaches | 14.2, 13.0, 12.3 | 0.75, 0.70, 0.65 |

The control's spread is as large as the gains, and the order within a round was fixed, so this is weak evidence. The mixed cluster agrees on the first change
(0.97, 0.96, 0.96, 0.96). Both socket changes are kept. Profile-guided optimization is not: it did no better than the control, and it lengthens every first build.
