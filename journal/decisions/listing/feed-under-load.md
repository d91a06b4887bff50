# Listings while the change feed is slow

## The problem

Every walk and cached page waited for a report of quorum from the feed's holder, the node that an import loads most ([import-beside-wave.md](import-beside-wave.md)).
A report that arrived expired was requested again without bound. A pass with stale blocks waited until the feed's calls timed out, and then fell back page by page.

The measurements made while this was built are lost, and so is any record of other options. The figures below come from a later review and from tests.

## Decisions

| decision | reason |
| --- | --- |
| A reporter, which reads no changes, answers the reports. | A slow holder then costs a report only its positions. |
| A report counts from the arrival of the request that needs it. | One that is requested after the arrival always suffices, so a request needs at most two. A request that arrives 2 s after the loss of a quorum still fails. |
| A walk waits at most 150 ms for positions. | The walk checks its own quorums. Positions only save a later walk. |
| A barrier times out, and later requests skip the feed until a probe succeeds. | One request waits, instead of one for each block. The timeout grows with the latency of walks, so that load does not cause more of them. |
| A fallback is a shared walk, and an overload refusal has none. | I19. |

`feed_outage_test.go` in the simulation requires a pass to take at most 1.3 times as long while the feed's calls or polls are dropped or held, or four of its nodes are cut off.

## What the review found

It found no wrong listing, and 2,700 schedules of the simulation passed before its fixes.

**A V1 pass multiplied its walks during an outage.** A block without positions is never covered, so each page took an epoch and walked a whole block, which again had no positions. Readahead also replaced each block every 2 s.
Such a page now takes a shared walk, and an old block stays as the basis. Block walks in one run of `TestMarkerPassWalksNoBlockTwiceWhileTheFeedIsDown`, with 200 pages and 18 to 24 cached blocks:

| the feed sends | before, direct | before, proxied | after, both |
| --- | --- | --- | --- |
| no changes | 134 | 67 | 0 |
| no positions either | 415 | 215 | 0 |

**One overloaded node failed pages in a large cluster.** A node that was both the intermediary and the owner of a block was asked twice. Its two refusals ended the call, which no longer has a fallback. It is now asked once.

Left:

- A proxy cannot tell that a block has no positions. A probe with such a block succeeds without reaching a holder, and the next barrier waits for its timeout again.
- A node learns that the feed has recovered only from a probe, so the first request after an outage does without the feed, however late it comes.
- If the first two reporters of a group both refuse as overloaded, pages with a token get `SlowDown`, although the parity may be higher.

## Beside an import

16 nodes with 4 disks (4 sets of 12+4) on 8 cores of a busy 32-core machine, tmpfs, 600,000 objects, and 2 cores for all clients. `bench import --tiny` ran beside cold proxied waves
of 8 listers for 5 s. The builds ran alternately, and differ only in the listing packages. No run had an error or a violation.

| | the packages of 04823f3 | with the reporter and the timeout |
| --- | --- | --- |
| V2, pages a second | 1,890, 1,988, 2,055 | 2,175, 1,909, 2,306 |
| V2, slowest page, ms | 523, 591, 749 | 821, 556, 560 |
| V1, median page, ms | 53, 59, 66 | 43, 66, 67 |
| PUTs a second | 13,338, 13,596, 11,555 | 12,517, 11,107, 11,467 |

The ranges overlap, so this shows no gain. Both builds can suspend the import's bucket, and no node fell back. The import was slower in each of the three pairs, by 1% to 18%, which was not traced.

## A first page during a mass delete

On the same rig, 32 DeleteObjects requests at a time removed the first 550,000 keys in order,
while three clients each asked for one page after every pause of 1.5 s. One run each, half an hour apart, so the difference between the columns is only a hint.

| slowest page, s | before the single limiter | with it |
| --- | --- | --- |
| a page after the deleted range | 0.9 | 0.6 |
| the first page | 7.1 | 3.7 |
| the first page with a delimiter | 9.8 | 3.1 |

The first page must pass every tombstone, in walks that run one after another. A walk reads at most 4,096 records of each set, so 550,000 take at least 34 here, and a single walk took 50 to 900 ms.
Each second the page also starts a new shared walk, which begins again with 1,000 records. Excerpts did not help: 117 of 123 revalidations were not covered.

Not built: walking the blocks of a deleted range concurrently, and passing the size of the last walk on to the next shared walk.

## A proxied V1 page

It takes four round trips in sequence: client to proxy, proxy to node, node to the slowest holder, and holder to the `Q`-th disk of each set.
It also waits twice for a batch to start: for up to a third of a barrier's mean duration in the proxy, and up to half of a poll's in the holder. An unstable key in the page repeats all but the first round trip. No step has a fixed sleep.

On the rig above, 8 listers had a median of 1.7 ms without writes and 2.0 ms under 1,000 a second, in one run each. So it does not reproduce the 13 and 25 ms of separate machines, and nothing was changed.

## One cold lister

0.2.0 ran at 0.75 of the rate of 728e839 on 48 nodes. That does not show on the rig above with the present code. `bench wave --listers 1 --cold --writes-per-second 1500`,
alternately, with three passes after each restart:

| pages a second | first restart | second | third |
| --- | --- | --- | --- |
| 728e839 | 459, 954, 938 | 395, 651, 537 | 505, 906, 957 |
| now | 1,183, 1,119, 924 | 1,207, 1,282, 1,122 | 1,509, 1,507, 1,373 |

A pass took only about a second, and 0.2.0 was not run, so this does not say whether the regression is gone or needs the larger rig.
