# Staggered starts, and one lister

Both cases leave the ceiling with idle cores, which the store spends on writes and walks. All runs: 48 nodes, 2 million objects, 3,000 writes a second.

## Staggered starts

Problem: the slowest staggered pass takes about 5 times the ceiling's, against a target of 1.67. It is still missed: 13.1 s against 2.67 s in the last run of `cold-start`, whose simultaneous wave took 10.7 s against 6.08 s.

**Most of the ratio is queueing.** Both servers get the same starts, spread over half of the store's pass. The faster server finishes most passes before the next ones begin. In a model where running passes share the cores equally and a late pass costs nothing extra:

| simultaneous ratio | 1.2 | 1.3 | 1.4 | 1.5 | 1.67 | 1.8 |
| --- | --- | --- | --- | --- | --- | --- |
| staggered over half of the store's pass | 1.40 | 1.67 | 2.01 | 2.47 | 3.82 | 6.24 |
| staggered over half of the ceiling's pass | 1.33 | 1.49 | 1.65 | 1.81 | 2.08 | 2.29 |

The target therefore needs a simultaneous ratio of 1.3. The schedule was left as it is, and the scenario now also prints the ratio to the simultaneous ceiling: 2.16 in that run.

**The rest is a third more CPU for each page.** The model expects the slowest staggered pass at 0.63 of the simultaneous one, and it takes as long or longer. Two alternating pairs:

| | simultaneous | staggered over 5 s |
| --- | --- | --- |
| slowest pass (s) | 8.83, 9.69 | 8.88, 10.1 |
| server CPU (ms a page) | 0.43, 0.49 | 0.58, 0.65 |
| block walks | 232, 235 | 231, 236 |
| revalidations | 67, 88 | 16,988, 16,022 |
| blocks copied to gateways | 10,909, 10,994 | 19,521, 19,146 |
| socket writes between nodes (millions) | 0.72, 0.78 | 1.21, 1.20 |

Late passes walk nothing again. The wave lasts 28% longer and so includes more writes; each gateway revalidates a block about 1.5 times, and a patch copies the whole block.

| try | result | kept |
| --- | --- | --- |
| 128 MiB of cache instead of 64, so that no copy is evicted | 11,515 and 11,891 copies, but 0.74 and 0.69 ms a page against 0.71 between them | no |
| epochs travel with fetches, for higher stamps (48b6555) | 7,448 revalidations in 5 s against 7,007 | no |
| revalidations skip the batch delay | first 4 s: 26,680, 26,868 and 27,340 pages a second against 26,633, 24,381 and 22,309 | yes |

Not tried: revalidating several blocks in one call, and patching without a copy.

## One lister

Problem: one cold lister ran at 0.33 to 0.40 of the ceiling's rate, against a target of 0.4.

Wrong guess: that it waited for blocks. Assembling the pages, all waits included, was 0.46 s of a 3.6 s pass. The writes and walks keep about 20 cores busy, and the time goes to waiting for a thread. The lister's gateway, node 0, also happens to be a write relay, and its two threads were two thirds busy.

| rate over the ceiling's | on node 0 | on other nodes |
| --- | --- | --- |
| 663ff1d, alternately | 0.37, 0.35, 0.40, 0.44 | 0.49, 0.44, 0.45, 0.47 |
| 663ff1d, four threads for each node | 0.45, 0.40, 0.44 | |
| 3db0e65, which sends a page with cheaper socket calls, alternately | 0.45, 0.40, 0.44 | 0.46, 0.40, 0.42 |

Both values of 0.40 in the last row are 0.397 or 0.398, so there is no margin. The benchmark still uses node 0. Rendering the next page ahead was not built: it could save at most the 0.13 ms of rendering, about 9%, and stock clients spend 15 ms or more on a page.
