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

So the holder nearly always had the changes. A watch's call was hedged like a block's: after 150 ms the gateway asked another node, and took the first reply. Under this load the holder needed seconds, and 85 of its rounds timed out.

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

## Tests

`TestWatchWaitsForItsSlowHolder` and `TestWatchIsNotLostWhileItsHolderDoesNotAnswer` fail with the hedged call. `TestPassThatLosesItsWatchIsReadAgain` and `TestRereadReportsOnlyTheSelectedKeysThatChanged` fail without the differences.
`TestPassSucceedsButIsNotExactWithoutItsFeed` now loses its watch in every read, and requires exactly three reads.

## Still open

- The nodes encode each change once for each watch, and a client hedges its call after 500 ms, so 200 watches still saturate one group on a few cores. Some writes were not acknowledged in every run of `measure_sync.py`.
- Under that load a watch is rarely renewed: its standby's position was up to 70,000 changes old.
- In two runs the holder dropped the disks of one node after 16 replies of backlog. I did not trace why they lagged.
- The default of 2 million objects was not run.
