# Ranged reads, and inline objects of 512 KiB

## Problem

Genomics tools read small ranges of huge files. Each GET fetched the header from 12 disks, which is 1.5 MB for 10,000
parts, and a range of 64 KiB moved 4 to 7 times its bytes. A PUT of 257 KiB cost 1.5 to 1.8 times one of 256 KiB.

## Method

Two clusters of 16 nodes at 12+4, ce30e5b5 and the new build, ran at once on tmpfs on one 32-core EPYC VM. Each had its own
closed-loop client with 32 requests in flight, which checked every byte. Figures are server CPU for each request, new over old,
in three runs. **The VM's cores waited for its host for 15 to 30% of the time.** Both builds accepted parts below 5 MiB, so
the 10,000 parts had 256 KiB each. A range therefore crossed more blocks than it would in real parts.
`shardwalk bench scenario ranged-reads` has such cases. The new build includes [the cheaper downloads](download-cpu.md).

| case | change that it shows | CPU | median latency |
| --- | --- | --- | --- |
| 4 KiB of 10,000 parts | header cache | 0.33, 0.39, 0.25 | 0.48 to 0.68 |
| 64 KiB of 10,000 parts | header cache | 0.34, 0.48, 0.40 | 0.59 to 0.75 |
| 64 KiB of one part | slices, block health | 0.74, 0.82, 0.77 | 0.76 to 0.89 |
| 4 KiB of one part | slices, block health | 0.73, 0.75, 0.78 | 0.83 to 0.90 |
| 500,000 bytes of one part | slices, block health | 0.84, 0.81, 0.84 | 0.91 to 0.98 |
| PUT of 257 KiB | inline | 0.64, 0.58, 0.64 | 0.78 to 1.00 |
| PUT of 512 KiB | inline | 0.79, 0.86, 0.80 | 0.82 to 0.97 |
| GET of 257 KiB | inline, pooled shards | 0.68, 0.70, 0.69 | 0.68 to 0.72 |
| GET of 512 KiB | inline, pooled shards | 0.71, 0.70, 0.78 | 0.66 to 0.73 |
| 4 KiB of 257 KiB | inline slices | 0.88, 0.71, 0.92 | 1.09 to 1.28 |
| 64 KiB of 512 KiB | inline slices | 0.83, 1.01, 0.90 | 1.09 to 1.14 |
| 4 KiB of 128 KiB | inline slices | 0.82, 0.96, 0.86 | 0.97 to 1.12 |
| PUT of 128 KiB | none | 1.04, 1.12, 1.06 | 0.94 to 1.04 |
| PUT and GET of 4 KiB, two runs | none | 0.99 to 1.00 | 0.95 to 1.14 |

A range of 64 KiB moved 67 KiB between nodes, against 248 to 290. On another, overloaded machine, 4 KiB of 10,000 parts of 64 KiB
moved 11 KiB against 1,486, and the PUT of 512 KiB took 0.63 to 0.85. Real drives were not measured.

The goals were 0.3 for 10,000 parts and 0.7 for the PUTs. **The first and the PUT of 512 KiB are missed.** A cached read costs about
what a range of one part does, which is mostly the quorum read. The higher latency of inline ranges and the 4 to 12% of the
PUT of 128 KiB are unexplained; the build also had other changes. Second reads after a late disk may cause the first.

## Decisions

**The cache holds a header under its key and version.** The quorum read stays, and asks only for records. Another version costs
one more round, once. Sending the cached write id with each read would save that round, but enlarge every request. Headers of one
part are not cached: they would evict the large ones, and only two disks send a header now anyway.

**A slice is a field of `ReadSegment`, not a method.** The prototype had its own method, its own hedging loop, and no checksum
between the disk and the gateway. It would also have missed the routing of replaced sets and every fault test that selects
`ReadSegment`. A stored checksum is `hash(block) XOR hash(address)`, so the disk sends `hash(slice) XOR hash(block) XOR stored`.
That is valid exactly if the block is intact, and damage takes the same path as for a whole block.

**A slice is its own fetch.** Reed-Solomon works on each byte position, so a lacking slice is decoded from the same bytes of `k`
other blocks, by the existing loop.

**The quorum read carries the range of an inline object.** Otherwise 4 KiB of 512 KiB would move all 12 shards. If a needed disk is not in
the quorum, the gateway reads again. That is likely for a long range, so slices serve at most half of an object above 64 KiB.

## Wrong guesses

- **"Inline makes every read cheaper."** A whole GET of 512 KiB took 0.90 to 1.21 at first: shard files used pooled buffers, and
  inline shards were allocated twice. Pooling on the disk took 1.01 and 1.08 to 0.91 and 0.95. The gateway still allocates.
- **"The limit is in three files."** About 40 tests, scripts and scenarios used 260 to 500 KiB to get shard files. Of the five packages
  that ran before they were changed, only one such test failed. The others would have silently tested inline objects.
