# Watches under overload

## Problem

With 200 jobs under 3,000 writes a second, `scripts/measure_sync.py` found 0 to 81 passes exact, and `scripts/measure_exact_passes.py` 200. The latter ran on three groups; the former defaults to one group of four nodes, whose feed then takes every write and every watch.
No pass was wrong: each said that it was not exact, mostly for "a gap" of the change feed.

## Cause

My guess was that the jobs, which run at the lowest priority, fell more than 100,000 changes behind. A build that logged each refusal of a watch showed otherwise. In one run with 87 exact passes:

| node that answered "not covered" | answers | why |
| --- | --- | --- |
| the standby | 717 | 679 positions were evicted, and 38 were of another feed |
| a third node | 30 | it had neither feed |
| the holder | 25 | 15 lacked a quorum of followed disks, and 10 were evicted |

So nearly all refusals came from other nodes than the holder. A watch's call was hedged like a block's: after 150 ms the gateway asked another node, and took the first reply. Under this load the holder needed seconds, and 85 of its rounds timed out.

- A node that cannot cover a position says so at once, without a round. That reply beat the holder in each of the client's eight attempts. It costs a block one walk, but ends a watch.
- A standby that does cover it repeats every change since the last renewal, and such a reply cannot be the final read. By reading, a watch that alternates between the feeds is not renewed, so each replay is longer than the last. Of the 100 `ls`, 33 timed out at their end, and 22 reported a gap.

## Options

| option | result |
| --- | --- |
| More attempts by the client, or a longer feed | Not built. Each attempt loses the same race, and the holder had the changes. |
| The standby answers with an error instead | Not built. An intermediary merges queries, so the error would fail the blocks of other gateways. |
| Ask the watch's own feed, and the standby only after a failure, a gap or 2 s. Accept "not covered" only from both. | Chosen. It replaces the second call that asked the standby of a restarted holder. An open watch bypasses the intermediaries, and a paused holder delays one call by 2 s. |
| Keep the progress in both feeds across a failover | Not built. It needs another clock in every proof. |
| Repeat the whole command | Impossible once `ls` has written rows to a pipe. |
| Keep a digest of each block, and read again | Not built. A digest shows that a block differs, but not which key was deleted. |
| Keep the compact blocks in `TMPDIR`, make another exact pass, and record its differences as changes | Chosen as well, at most twice. `ls`, `diff` and `sync` needed no change. It costs about 26 bytes a key of `TMPDIR` in every pass that follows changes, up to 2 GiB. |

The differences are the oldest run of the sorter, so the new watch's changes override them, as they would override the rows of that pass. The argument for one instant is therefore unchanged.

## Measurements

`measure_sync.py --scenarios jobs`, four nodes on tmpfs, on 32 cores that other work loaded to averages of 160 to 440. All builds logged their refusals. Each row is one run; "at once" means that the builds ran side by side.

| objects; cores | build | exact of 200 | slowest | writes acknowledged |
| --- | --- | --- | --- | --- |
| 200,000; 28, one run after another, at different loads | before | 87 | 138 s | 52% |
| | failover only | 197 | 53 s | 88% |
| | both changes | 200 | 49 s | 97% |
| the same, at once | before | 200 | 35 s | 99.4% |
| | both changes | 200 | 31 s | 100% |
| the same again, at once | before | 200 | 29 s | 100% |
| | both changes | 200 | 27 s | 100% |
| 60,000; the same 7 for both, at once | before | 103 | 152 s | 60% |
| | both changes | 200 | 169 s | 63% |

So the loss needs an overloaded holder, and the old build is exact without one. The three inexact jobs with the failover alone were of `sync`, whose summary has no reason.
In the last pair, refusals fell from 317 to 13. But the 100 `ls` read again 96 times, and the writes ended after 120 s, before the slowest jobs did. **That run does not show exactness under an overload that never ends.** The old build's `ls` failed there only by the timeout at the end.

`measure_exact_passes.py` found no exact pass that contradicts the recorded renames:

| run | exact | reads again | renames |
| --- | --- | --- | --- |
| 200 jobs, 400,000 objects, 3,000 writes a second offered for 70 s and 67% acknowledged; the slowest took 110 s | 200 of 200 | 0 | 823 |
| 20 jobs at a time, 100,000 objects, 1,500 writes a second, built with a feed of 1,200 changes | 300 of 300 | 27 | 1,601 |

`ls --scope` of 400,000 objects took a median of 0.43 s of CPU without the spool (0.41 to 0.46) and 0.44 s with it (0.38 to 0.47), in 7 alternating runs.

## Tests

`TestWatchWaitsForItsSlowHolder` and `TestWatchIsNotLostWhileItsHolderDoesNotAnswer` fail with the hedged call. `TestPassThatLosesItsWatchIsReadAgain` and `TestRereadReportsOnlyTheSelectedKeysThatChanged` fail without the differences.
`TestPassSucceedsButIsNotExactWithoutItsFeed` now loses its watch in every read, and requires exactly three reads.

## The cost of 200 watches

200 `ls` were held open on a small bucket, on 12 nodes in three groups, under 3,000 writes a second. Other work loaded the machine to 400, so no node got over half a core. All were exact, but only 30% of the writes were acknowledged; with one watch, all were.
The feed servers' collection of results took 22% of the nodes' CPU time, their encoding 5%, the garbage collector 14%, and the gateways' part 4%.

| change | result |
| --- | --- |
| Allocate a result once | Kept. Collecting 1,500 changes took 275 to 311 ns each, instead of 619 to 694. |
| The client hedges a watch after 2.5 s instead of 0.5 s, since a hedge reaches the same feed servers | Dropped as unproven. Three clusters ran at once on that machine, with the old build, the first change, and both. They acknowledged 76%, 26% and 44% of 1,000 writes a second; the guess is that their shares of the cores decided. All 600 passes were exact. |

## Still open

- The nodes encode each change once for each watch, and a client hedges its call after 500 ms, so 200 watches still saturate one group on a few cores. A reply then has over 10,000 changes, and the calls that end a watch can exceed their timeout. A repeated read adds to that load.
- Under that load a watch is rarely renewed: its last renewal was up to 167,000 changes old, so its standby could not have covered it.
- In two runs the holder dropped the disks of one node after 16 replies of backlog. I did not trace why they lagged.
- The default of 2 million objects was not run.
