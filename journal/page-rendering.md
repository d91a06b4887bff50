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
