# One limiter for overload

## Problem

Two limiters polled the same peers: a throttle between access keys, and a [limit on PUTs beside listings](../listing/import-beside-wave.md). Neither covered the keys of a batch delete, and a burst filled
queues of 2,048 requests on every node. Now each request passes one fair pool, and one controller sets how many may run (I19).

Most figures below are **single runs** of 12 to 25 s on VMs with 4 cores, TLS and tunnelled traffic. They chose constants, and show no gain by themselves. An import has 350 PUTs in flight for each node.

## The signal

| signal | result |
| --- | --- |
| The Go scheduler's wait for a core, with a target of 2 ms | On 4 servers it stayed at 1.25 ms while a poll took 12 ms, so nothing was limited. It misses the queues of the kernel and the network. |
| The round trip of a poll | Tracks the load: 5.5, 8.4 and 19 ms at fixed limits of 64, 128 and 512. By itself it would throttle a cluster that spans zones. |
| **That round trip, less the shortest recent one to the same peer** | Kept. Four times the wait for a core is its lower bound, for a node that polls itself. |

With independent controllers, the limits of 16 nodes drifted apart, from 32 to 283, and a slow node limited itself to 24. An import that used the nodes in turn then ran at 0.4x on 4 servers.
Each limit now first moves halfway to the peers' median. On 48 servers they stay within a factor of 2 to 3.

One limit for all times needed seconds to fall when a wave began, so the time with listings has its own, which starts at 128.

## The target

Wrong guess: that the wave needs a low limit. On separate machines a pass with a token hardly touches the servers once its readahead runs. The limit decides the first pages and the latency of other writes.

16 servers, with importers on their own machines and 47,995 pages a second on a quiet night:

| fixed limit | pages a second | slowest page, s | PUTs a second | p99 of the wave's writes, ms |
| --- | --- | --- | --- | --- |
| 512 | 33,550 | 1.03 | 25,600 | 472 |
| 128 | 37,198 | 0.79 | 19,600 | 213 |
| 64 | 42,866 | 0.46 | 14,600 | 143 |

On 48 servers, targets of 5, 8 and 13 ms gave median limits of 68, 108 and 220, and about 42,000, 50,000 and 61,000 PUTs a second, against 90,000 without a limit.
Those rates are 25 times that of one client machine, because the other reports were lost, and that machine's wave had missed its start. The target is 15 ms, which keeps 0.7x of the import.
It does not keep other writes at a p99 of 250 ms, and on these VMs no limit gave both.

## Bursts

On 16 servers with a capacity of about 30,000 PUTs a second, under 45,000:

| queue of a node | acknowledged a second, first to last | pages a second; 24,000 when quiet | the wave's writes acknowledged | answer p99, s |
| --- | --- | --- | --- | --- |
| 2,048 | 13,000 to 9,600 | 13,300 | 95.8% | 2.4 |
| 512 | 23,000 to 13,000 | 17,700 | 100% | 1.5 |

Each waiter holds a connection, so the long queue reached the limit of 4,096, where the server closed every connection after its request. A profile had 5.6% in TLS handshakes, 5.8% in
one eviction timer for each waiter, and 5% in writing refusals. Now a standing queue is cut to 512, a pool has one timer, and at most 100 busy connections are closed a second. The last two were not timed by themselves.

Refusals raise the delay, which lowered the limit, which added refusals. Under 100,000 PUTs a second, 48 servers acknowledged 38,490 with a target of 12 ms and 52,784 with 30 ms. The target is 50 ms while a node refuses.

Refusing every request that had waited 1.2 s also hit closed loops on slow nodes, and even `bench load`. That timeout now applies only while the queue is being cut.

## 48 servers, with two very slow ones

14 million objects, and 25 clients that run both the cold proxied wave and the import. Bursts came from 30 other machines. Two servers of one group lost 27% to 60% of their CPU time to their hosts for most of the runs.

**These runs do not count as checked.** One of 24 loaders was stopped by a timeout, so every wave reported 0.77% of the keys as missing. That is 108,000 keys, and its two nodes had acknowledged 108,000 fewer PUTs than two others. No other kind of violation occurred.

| case | pages a second | slowest page, s | PUTs a second | the wave's writes: p99, s; acknowledged |
| --- | --- | --- | --- | --- |
| quiet, twice | 128,802, 123,219 | 0.30, 0.65 | | 0.15, 0.21; 100% |
| import alone, twice | | | 57,793, 77,130 | |
| import into another bucket: another key; the same key | 67,278; 66,629 | 1.02; 0.93 | 57,541; 59,517 | 0.90; 0.62; 100% |
| the first of those without a limit | 60,835 | 1.55 | 69,901 | 0.82; 100% |
| import into the listed bucket: another key; the same key | 65,121; 68,275 | 1.62; 1.25 | 58,289; 59,736 | 1.6; 2.1; 99.98% or more |
| import through proxies; the same with busy loops on one more server | | | 74,515; 74,542 | |
| one drive in each group at 100 IOPS, 24 clients | 125,000 | 0.52 | | 0.13 to 0.18 by client |
| burst of 100,000 for 15 s | 104,326 | 1.49 | 43,762 | 7.1; 99.74% |
| burst of 228,000, of which the clients sent 60% | 93,439 | 2.03 | 23,934 | 3.9; 99.06% |
| import, with a feed's holder and 3 others of that group cut off for 12 s | 74,768 | 2.11 | 30,869 | 15.5; 97.5% |

An import's rate includes its 6 s before the wave. A median V1 page took 29 ms on a quiet night and 78 ms beside the import. Answers in the bursts had a p99 of 4.5 and 6.7 s.
On an earlier cluster, with a target of 30 ms, they had 1.7 and 2.9 s, at 52,784 and 19,961 PUTs a second.

## 48 servers, with the chosen constants

A new cluster with 11 million objects, and waves of 15 or 18 s that alternated with and without the import. No run had a violation, a failed request or a refusal.

| cold proxied wave | pages a second | slowest page, s | import, PUTs a second | p99 of the 3,000 writes a second, ms |
| --- | --- | --- | --- | --- |
| alone | 197,818, 198,196, 200,320 | 0.34, 0.63, 0.30 | | 156, 139, 182 |
| none | | | 91,481, 91,019 | |
| beside an import into another bucket, under another key | 95,409, 99,665, 95,831 | 0.96, 1.08, 0.92 | 67,496, 68,770, 72,543 | 501, 511, 506 |
| beside an import into a new prefix, under the listers' key | 89,310 | 1.30 | 66,092 | 624 |

The wave keeps 0.48x to 0.50x, and misses 0.6x. The import keeps 0.74x to 0.80x. The client machines are as busy in both waves, at 75% to 83%, and the import alone takes 40% to 48% of them.
So the clients probably set that ratio: beside the bursts above, which came from other machines, the wave kept 0.74x and 0.83x. 0.2.0 was not run on these clusters.

## Not solved

- **A very slow node collapses by itself.** Its peers' calls wait until they hold 250 MB, it stays at its memory limit, and it had refused up to 5.8 million calls by the end. The wave's writes took up to 15 s, for more than 5 s after a burst.
  While 4 other nodes of its group were cut off, every quorum needed it, and the import fell to almost nothing. The next step is to bound that queue by its age, and to let such a node refuse its own clients early.
- **Bursts.** A refusal still costs a TLS read, a signature check and an XML document, so at three times the capacity little else runs.
- **The first three seconds of a wave** beside an import are slow, and have its slowest pages. Scans have no priority over writes.
- **Maintenance has no share.** After a partition healed, the catch-up raised the median queue delay to 154 ms, and the import yielded to it.
- Proxies logged that the feed did not cover a block, also with the import in another bucket or already ended. That slows V1 pages and was not traced.

An independent reader found no deadlock and no leaked slot, but these faults. None was reproduced or fixed, and the floods between access keys were not measured again.

- A closed loop of 1,000 PUTs of 32 to 256 KiB to one node overflows the standing queue, and gets `SlowDown` where it used to wait.
- Dozens of concurrent batch deletes on a limited node advance together, so all may reach their timeout and report `SlowDown` for some keys. Their internal retries also count as refusals.
- One flow's refusals put the other flows of its pool under the timeout of 1.2 s.
- Pages above 384 KiB bypass the limit on listings. If all polls time out, the limit stays as it is. The simulation does not run the limiter.
