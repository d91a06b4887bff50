# Digests of key ranges for cold walks

Problem: 12 disks of each set read every record of a walk, 11 of them only to send a digest. A wave with nothing to share scanned 45,000 to 140,000 records for each page. One cold lister ran at 0.36x the ceiling, and the walks were the suspect.

## Profile and roofline

On 16 nodes with 8 disks each, under 3,000 writes a second, the scans of one cold lister took 3.5 of 39 CPU seconds. The pages took 0.2 s, and nearly all the rest was the writes. A walk needs one copy of each record and one message from each other node of the quorum, so its scans could be 12 times cheaper. With digests they took 0.4 s.

## Design

| option | result |
| --- | --- |
| Digests stored in the index | Not built. Each write would add an index entry and journal bytes, the format would change, and one wrong value would last forever. |
| Digests that the first walk computes and later ones reuse | Not built. It would make only a benchmark's second run fast. |
| Each disk scans the two partial ranges at the ends of a walk | Not built. The seek is a third to two thirds of a scan, and this takes two. |
| **Digests in memory, computed at each start; a walk is widened to whole ranges** | Kept. The other disks answer on the connection's goroutine, without an iterator. |

A range starts at each key whose keyed hash is a multiple of 64, so disks agree on ranges without messages. Correctness does not depend on that: equal sums mean equal sets of records, wherever they were cut. The disk that scans computes its digest from what it read and not from memory, so most faults in the maintenance would cost a second scan and not a wrong page. The exception is a digest that stays at the state of a lagging disk, and two broken variants in the simulation cover it.

Two consequences were not foreseen. The median service time of a set became zero, which would have made every source count as slow, so sources are now compared with those of the walk's other sets. And a quarter of the scans were hedged on a busy machine, so spares now send digests too; that change was not measured by itself.

## Results

The local rig (48 x 8, 2 million objects, tmpfs) on an otherwise idle VM with 32 cores, under 3,000 writes a second. The variants ran in turn, three times, each after a restart. "Without" is the same build with the digests turned off. The VM lost up to 15% of its CPU time to its host in some runs. No run had a violation.

| | 728e839 | without | with digests |
| --- | --- | --- | --- |
| `own-prefixes`, slowest pass of the first wave, s | 2.22, 1.57, 2.71 | 1.14, 0.92, 1.20 | 0.62, 0.48, 0.38 |
| the same, second cold wave | 1.93, 0.87, 1.10 | 0.93, 0.91, 0.94 | 0.57, 0.47, 0.39 |
| records scanned for each page of the second | 45,000 to 55,000 | 43,000 to 45,000 | 6,000 to 6,400 |
| `single-lister` over its ceiling | 0.25, 0.28, 0.32 | 0.30, 0.31, 0.31 | 0.35, 0.30, 0.35 |
| records scanned for each of its pages | 12,700 | 13,300 | 1,700 |
| cores that the writes alone use | | 20.2, 21.9, 20.8 | 20.9, 21.5, 21.3 |

With nothing to share, the wave is 1.9 to 7.1 times as fast as the release, 3.3 in the median of the six pairs. The digests alone give 1.6 to 3.2 times.

**Cost.** At first they took 5% of the writes' CPU in a profile, nearly all in cache misses of one tree search for each commit. Updates now wait until a walk needs them or one of them starts a range. The cost is then within the noise of the table above. On a disk of 12 million records, in a load of uniformly scattered keys, a profile still showed 9%. They take about 3 bytes of memory for each record, and each start reads the records once. That read also warms the page cache, so evict it after the start when measuring device reads.

## One lister is not limited by walks

That was the wrong guess, and the target of 0.7x is missed. In the same runs:

| one lister | pages a second | over the ceiling | page p50, ms |
| --- | --- | --- | --- |
| cold, with writes | 530, 496, 762 | 0.35, 0.30, 0.35 | 1.33, 1.37, 1.00 |
| every block cached, with writes | 528, 496, 509 | 0.34, 0.30, 0.23 | 1.33, 1.41, 1.43 |
| cold, without writes | 899, 936, 1,223 | 0.59, 0.56, 0.56 | 0.93, 0.89, 0.69 |
| the ceiling | 1,532, 1,670, 2,193 | | 0.59, 0.54, 0.42 |

A warm pass is no faster than a cold one, so readahead was left alone. The writes keep 21 of the 32 cores busy, and they halve the rate. On the 16-node rig on a shared machine, neither `GOMAXPROCS` 6 instead of 2 (285 to 429 pages a second against 378 to 429) nor writers in a process of their own (391 to 464) helped. A ceiling server beside the writing cluster was not slower than alone, which points at the gateway's own share of the writes and not at the machine; that was not isolated further.

Without writes, a page costs about 0.3 ms more than the ceiling's, of which the handler is 0.2 ms. Rendering the next page while the client parses could hide that. It was not built: under writes it would reach about 0.4x, and it gains nothing for stock clients, which spend 9 ms or more on a page.

## Work that is still wasted

`own-prefixes` walks 181 blocks, or 1.6 million keys, to list about 520,000, because a prefix of 2,600 keys takes whole blocks. Readahead already stops at the prefix's end. Walking such a prefix page by page would read about 4,000 records for each page instead of 6,000, with more calls, and other listers could not share the result. It was not built.

## Levels

At 42 million records on each of 8 disks, ranges of 64 in a B-tree would take 900 MB of a node, and a disk dropped them at 11 million.

| option | result |
| --- | --- |
| More memory | Not enough by itself: any bound is a cliff. |
| A range size that follows from the record count | Not built. Disks near a threshold would differ for as long as they stay there, and every walk would scan twice. |
| Shorter separators in place of start keys | Not built. They depend on the neighbors, so a write would move them. |
| **Front-coded leaves without pointers, and nested levels** | Kept. A disk over its share keeps every second start. It can answer at any higher level, so a walker asks for the highest that it was told in the last minute. |

With 32 MiB for 42 million records, a cold pass scanned 1,530 to 1,890 records for each page, against 1,220 to 1,280 at 2.1 million, and no digest was unmatched. The first figure includes more unused readahead, because its pass was cut short.
