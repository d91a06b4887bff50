# Block size and readahead

Problem: all nodes must cut a bucket at the same keys without coordination, and the next block must be ready when 200 listers reach it.

**Boundaries.** Taking each key with probability 1/8,000 gives exponentially distributed blocks: one in a hundred would be 4.6 times the mean. Instead one key in 1,000 is sampled, and a sample is a boundary if its hash is the lowest within `neighborCount` samples on each side. That bounds blocks from below and thins the tail, and the denser samples also give better split points.

48 nodes, 1 million objects, cold wave, alternating runs. The first table is from an idle machine with 200 listers and 3,000 writes a second. The second is from a busy one with 100 listers and 1,000 writes a second.

| mean block | readahead | slowest pass (s) | page p99 (ms) | write p99 (ms) | one lister (pages/s) |
| --- | --- | --- | --- | --- | --- |
| 9,000 | 24 | 10.1, 7.90, 7.81 | 53, 36, 33 | 440, 245, 238 | 619, 454, 624 |
| 3,000 | 24 | 8.10, 8.16 | 37, 35 | 217, 228 | 536, 409 |
| 33,000 | 24 | 9.78, 9.51 | 55, 54 | 849, 746 | 652, 603 |
| 9,000 | 4 | 8.06, 8.51 | 34, 36 | 199, 343 | 621, 394 |
| 9,000 | 0 | 9.33, 9.41 | 84, 78 | 187, 143 | 274, 238 |

| mean block | readahead | slowest pass (s) | page p99 (ms) | server CPU (ms a page) |
| --- | --- | --- | --- | --- |
| 9,000 | 24 | 11.8, 10.1, 8.94 | 52, 46, 43 | 1.62, 1.57, 1.38 |
| 3,000 | 24 | 13.7, 13.7, 9.56 | 58, 71, 45 | 1.79, 1.87, 1.54 |
| 33,000 | 24 | 14.3, 12.1, 10.6 | 86, 65, 68 | 2.07, 1.94, 1.71 |
| 9,000 | 4 | 13.5, 10.5, 10.3 | 62, 48, 47 | 1.63, 1.60, 1.56 |
| 9,000 | 0 | 14.8, 12.5, 13.2 | 144, 112, 120 | 1.98, 1.82, 1.88 |

Kept: 9,000 keys and 24 blocks. Small blocks pay the fixed cost of 288 seeks more often. Large ones take long enough to be hedged (three times the records were read), and 24 of them at once starve the writes. Readahead more than halves p99 and doubles a single lister; from 4 to 24 it gains little on loopback, and is meant for networks where a block takes longer to arrive.

Unexplained: V1 listers were twice as fast with the largest blocks (8,677 and 8,935 pages a second against 2,861 to 4,165) in 4 s runs.

**A cache of a quarter of the listing** leaves each node about one block. Gateways then keep no copies and fetch a slice for each page. The wave ran at 0.42 to 0.44 of the uncapped rate, and read 1,150 to 1,380 records a page. Wrong guess: that readahead evicted blocks in use. Depths of 1, 2 and 24 gave 10,260, 10,277 and 10,652 pages a second. The remaining suspect, not confirmed, is that listers in step all fetch from one owner, which limits them until they spread out, and spread listers need more walks.

## Why the capped cache thrashed

Wrong guess: a single-owner hot spot. The rate fell steadily during a run, from 34,000 to 19,600 pages a second in 12 s, while walks rose to 440 a second. With one block for each node, two blocks in use that have the same owner evict each other on every page. Among 20 blocks on 48 owners a third collide. Each collision delays some listers, which spreads them over more blocks. Readahead makes it worse, because the first listers no longer wait for walks and run ahead of the others.

2 million objects, 541,666 bytes of cache on each node, on a host where the uncapped wave ran at about 70,000 pages a second. One run of 22 to 25 s each:

| | readahead | pages a second | records a page | server CPU (ms a page) |
| --- | --- | --- | --- | --- |
| before | 1 | 23,040 | 2,700 | 1.10 |
| before | 0 | 35,383 | 512 | 0.62 |
| full owners refuse | 5 | 35,951 | 285 | 0.65 |
| | 1 | 32,981 | 438 | 0.66 |
| | 0 | 34,336 | 125 | 0.67 |
| and gateways remember the owner | 5 | 44,140 | 91 | 0.50 |
| | 0 | 42,994 | 86 | 0.51 |

An owner now refuses a block that would evict one used in the last 500 ms, and the gateway asks the next in rendezvous order. That alone cost more than one refusal for each page, so a gateway first asks the node that last served the block. Readahead stays on: a full owner ignores it, which slows the first listers just when the cache is full.

Three alternating runs of 30 s: 22,206, 22,372 and 22,215 pages a second before; 35,429 (unit tests ran beside it), 47,366 and 46,000 after; 70,533, 68,872 and 70,376 uncapped, in 8 s. The ratio went from 0.32 to 0.50, 0.69 and 0.65. What remains is one call and 57 KB for each page.

## Further tries with the capped cache

On a host at half that speed, over the full 2 minutes: 21,863 pages a second against 36,307 uncapped, which is 0.60. Two earlier capped runs of 2 minutes, each between uncapped runs of 15 s, gave 0.40 (14,106 against 40,261 and 30,419; before 3db0e65, with an unexplained 30 s at half speed) and 0.48 (15,888 against 32,439 and 34,387).

A page waited 8 ms for its slice. In any 100 ms the listers used 9 to 23 owners, of which the busiest typically served a quarter of the slices. One run each, and none was kept:

| try | pages a second | slowest pass (s) | walks a second |
| --- | --- | --- | --- |
| unchanged, 20 s | 17,899 | | 15 |
| a gateway that owns no block in use copies its last lister's block (commit "let a gateway with a small cache copy its last lister's block"), 35 s | 14,460 | 33.2 | 24 |
| the same, with blocks in use for 200 ms instead of 500 | 20,464 | 33.4 | 41 |
| unchanged, 30 s like the rest | 21,531 | 18.4 | 13 |
| readahead tries three owners instead of one | 19,346 | 24.5 | 20 |
| and blocks are in use for 200 ms | 16,155 | 24.1 | 21 |
| and each block has two owners | 16,640 | 24.0 | 30 |

Wrong guesses: that idle memory, ignored readahead or a busy owner limited the rate. Whatever speeds up the first listers spreads the wave over more blocks, and the extra walks take the gain. The cores are the limit: a page costs 0.93 ms against 0.53.
