# A coordinator that keeps up

## Problem

Under an import or overload with no fault, purges stopped and `MAY LOSE` fell to 0 for minutes ([limits-2](../../bugs/overload/limits-2.md)).
The coordinator waits for the slowest disk in every round, while writes wait for a quorum and admission follows the median delay.

## Changes

| | change | why |
| --- | --- | --- |
| B | It reads 8,192 changes in a call instead of 2,048, and repairs 4 pages at once. | Its rate is changes for each round trip. The prototype's 16,384 and 8 would double its memory. |
| B | It repairs and stores cursors within a backlog, and follows the logs during a comparison. | A late heartbeat ended the session and lost its work. Writes overran the logs during a comparison. |
| B | A disk never lowers a cursor. | With checkpoints inside a backlog, a returning disk's old cursors would erase the evidence of a rollback. The disk enforces it, so it holds for concurrent coordinators too. |
| C | A disk whose cursors take over 6 s to reach a sample of its peers' heads makes its node report that in each poll. Gateways then aim at 15 ms. While the delay exceeds even the usual target, they lower the lowest limit from 24 to 3. | It closes the loop, also for gateways without disks. |
| D | A disk runs 4 reads of its log at once, instead of 32. | They took 98 MB of one node. Not measured by itself. |

The prototype's signal was the time since the last checkpoint. After B, a coordinator stores checkpoints steadily while it falls behind, so C measures the lag.

## What each gains

16 nodes of 12+4. One run each, on a machine whose other cores were oversubscribed.

**Overload:** two sets on 3 cores, 48 listers and 7,000 writes a second offered for 260 s.

| build | `MAY LOSE` in the last 130 s | purges during the load | most tombstones on a disk | largest node |
| --- | --- | --- | --- | --- |
| 0.4.0, by an independent model | median -1 | none in the last 100 s | growing | over its limit in 2 of 3 long runs |
| B alone | -1 to 3; median 0.5 | 10 | 32,000, growing | 417 MiB |
| B and C | 1 to 4; median 4 | 18 | 9,300, flat | 409 MiB |

So B alone **fails**: the saturated nodes stay saturated.

**Import:** one set on 8 cores, for 150 s.

| build | purges | comparisons of all records | `MAY LOSE` | largest node |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0 | 1, after an overrun | 3 to 4 | 418 MiB |
| B and C | 3 | 0 | 3 to 4; each such disk was rebuilding shards that it had missed | 459 MiB |

**C's two parts.** One slow drive causes lag too, which no limit cures. One run each, and two of the last row's import beside a slow drive. Those rates were measured on shared cores, where a control run once lost 43%:

| while healing is behind | import beside a slow drive | import without a fault |
| --- | --- | --- |
| 15 ms, and the lowest limit always falls | **0.29 of its rate** | keeps up |
| 100 ms, and the lowest limit falls | full rate | **overran the logs after 90 s** |
| 15 ms, and the lowest limit falls only above 100 ms (chosen) | 0.96 to 0.98 | keeps up: 4 purges in 150 s |

**27 minutes of the overload,** in one run: purges went on, about two a minute for each set, and no disk had over 28,000 tombstones. In 94 samples `MAY LOSE` was 4 in 54, 3 in 17, 2 in 15, 1 in 7
and 0 in 1. Disk use grew with the live objects, and the largest node from 400 to at most 478 MiB.
In `verify --scenario churn-long`, 120 rounds in 15 minutes, disk use did not grow; my own timeout ended its final reads.

An import of 15 s on 4 cores took 730 to 800 µs of CPU time for a PUT, against 840 to 890 before these changes (3 alternating runs).

## What remains

A disk whose heartbeat was late is `healing` until a sync shows that it lacks nothing, which takes some seconds on saturated nodes. Counting it as healthy until
a missed write is found would have been simpler, but `--safe-to-stop` and the discards rely on that state, so it stays.

## Cost

Fewer writes are admitted while healing is behind. The coordinator's node holds up to four times as many changes.
