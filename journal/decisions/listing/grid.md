# One rule of routing for 1,000 nodes

## Problem

At the start of a wave all gateways send the same request to one node. That node misses its hedge and suspicion deadlines, gateways dial others, pages time out after 5 s, and each timeout starts a walk of 806 calls at 62 groups.
Five separate rules chose peers: √n ranges of intermediaries, delegates, walkers, relays and the disk for samples. Reads and ListBuckets had none. On 480 one-core machines at 6+2, with 992 direct listers after a restart,
d802bf2 had 580 connections on a node, 1,200 fallbacks and a slowest page of 9.7 s (one run).

## What each part gave in the prototype

256 nodes on 9 cores, 100,000 objects, 100 writes a second; the slowest pass in seconds, two runs. No part sufficed alone.

| change | 1,000 listers | then 256 listers |
| --- | --- | --- |
| none | 50, over 60 | 20, 29 |
| rows and columns | over 60, 58 | 14, 17 |
| merged requests | 48, 54 | 9.4, 10.9 |
| paced pings | 45, 44 | 9.7, 9.7 |
| no fallback after a timeout | 53, 47 | 19, 25 |
| all, and fewer connections at a restart | 25, 28 | 8.0, 8.1 |

## Options

[The manual](../../../docs/design/grid.md) describes the result. Unless a row has numbers, the choice is from counting calls, not from a measurement.

| question | options | choice |
| --- | --- | --- |
| Whom does the replacement of an intermediary call? | The original owner: a new connection for each owner, and with racks in rotation the owner's whole column is down too, so each block first waits for three silent nodes. A detour through the owner's row: on the grid and one walk, but a third level with its own gates. | The owner in its own column. A block is walked at most once more for each replacement column. Without any one of 4 racks, 60 surviving nodes of 80 listed in 0.3 to 0.9 s of simulated time, and only barriers left the grid. |
| How is a slow owner told from a stuck one? | A longer hedge delay: any value is too short for some overload. Progress frames in the transport: they need a second implementation in the simulation. A separate probe before each hedge: as many calls, and a hook in every hedging loop. | A reply "pending" every 500 ms, after which the caller asks again and joins the same flight. With one group's scans held for 2.8 s, a block is walked once instead of 3 times. |
| What is progress? | The advance of that block's walk: a walk in the queue has none. | Any group's answer to any walk of the node within 3 s. Another owner of the column would use the same walkers, so only the owner's own isolation makes a hedge useful. |
| Are timed fallbacks deleted? | The prototype turned timeouts into refusals, which slowed the recovery from partial partitions. | They stay, and wait up to 15 s while progress is reported or all calls are slow. `late_blocks.go` and `bypassesPeers` act only after a quick own walk, and the tests of partial partitions need them. Only the owner of the reports still probes disks after a timeout. |
| Are boundaries merged? | Gateways are at different positions, so few requests are equal, and each reply has up to 240 KB. | No. A gateway asks the disk in its column: one hop, and 62 callers for each disk. |
| Do gateways merge too? | Each level that merges can double the wait. With 3 first pages on each of 36 simulated nodes and delays of 1 to 20 ms, the slowest took 625 to 646 ms with merging gateways, and the owner got 36 calls. Without, it took 354 to 363 ms and the owner got 18 (three runs each). | Not for shared walks and epochs. Bucket records and access keys, which every request may need, are merged on the gateway too. |
| How do reads stay on the grid? | Sending the whole read to a node of the group: a second read protocol, with its own write-back. | The write relay forwards them unchanged. It reads 16 disks instead of 12. |
| How is the round trip measured? | From ordinary replies: they include the handler's time, which is what the measurement must exclude. | Pings, at most 16 a second. With the threshold at 145 nodes, pings were still 70% of the calls of a wave on 72 overloaded nodes, so it is 66. |

Deleting the standby and using the grid at every size were not tried.

## Wrong guesses

- I expected the readers of the table to be the only nodes that connect to all others at a restart. The simulation then showed the proposer of the cold start with 915 peers outside its row and column.
- I expected no call at all outside the grid after the loss of a rack. About half of the runs had barriers there, to feeds that an earlier failure had moved to the next column.
- I took it for harmless that an owner without a quorum waits for its disks. With the home group split in two, the gateway's hedges and its own attempt outlasted the page's timeout, so each page waited 5 s for its epoch: a pass took 10 minutes. It showed in 2 of 20 runs, because the home set is random. Such an owner now refuses at once. So does an intermediary that is cut off from its column: its gateway waited for two hedge delays at each block, and one pass took 131 s.
- The first simulation of 992 nodes restarted them all and traced every message. It took 145 CPU seconds and 6 GB. It now counts the first start, and traces only times.

## Counts in the simulation

992 nodes in 62 groups, one request from each at the same moment. No step but the start had a call outside the grid.

| step | calls on the busiest node |
| --- | --- |
| a bucket's first write | 122 scans of its record, which ran 5 times; 10 relayed calls |
| a cold wave of 4 pages | 122 shared walks and 198 block fetches; 4 or 5 walks in all |
| HEAD and GET | 6 relayed calls, 27 reads |

## Real processes on one machine

An idle machine with 32 cores, tmpfs, ce30e5b5 alternately with a0881800, three runs each. The latter has other changes of that day too, and its gateways still merged shared walks and epochs.

256 nodes with one disk each at 12+4, after a restart; 100,000 objects, 1,000 listers, 100 writes a second into another bucket:

| | before | with the grid |
| --- | --- | --- |
| slowest pass, s | 7.2, 7.9, 6.4 | 4.8, 4.6, 4.5 |
| slowest page, s | 5.6, 6.1, 4.6 | 3.1, 2.7, 3.1 |
| first page p99, s | 5.0, 2.6, 2.7 | 1.3, 2.3, 1.6 |
| calls for each page | 4.8, 5.2, 4.2 | 1.3, 1.4, 1.4 |
| block walks, for about 11 blocks | 39, 30, 21 | 16, 18, 20 |
| fallbacks | 0, 37, 0 | 0, 0, 0 |
| suspicions | 7,401, 6,587, 5,235 | 2, 2, 8 |
| connections of the median node | 155, 198, 146 | 67, 67, 63 |
| first-page calls on the busiest owner | not counted | 114, 106, 104 |
| a second cold wave, 2% of the nodes killed or paused after 1 s: median pass, s | 4.6, 4.7, 4.3 | 4.6, 4.1, 4.2 |
| the same: first page p99, s | 0.4, 0.6, 0.3 | 2.2, 1.1, 2.0 |

Every pass completed and was exact. In the second wave, the slowest page of both builds is the client's timeout of 10 s, as listers were on the paused nodes too. The slower first pages there led to the change in the row about gateways above, which was measured only in the simulation.

48 nodes with 8 disks each and 500,000 objects, which do not use the grid:

| | before | after |
| --- | --- | --- |
| slowest pass of the wave, s | 5.2, 4.6, 4.2 | 4.7, 4.2, 4.2 |
| proxied PUTs a second | 9,973, 10,561, 12,024 | 10,901, 12,171, 12,320 |

## The switch of a move

While a set awaited its handoff, each walk was repeated every 40 to 300 ms, and each attempt scanned all other sets again. A node's waiting walks now share one probe of an empty range, and are repeated once it succeeds.
The blocks' positions in the feeds of the changed groups still become invalid at the switch, so each block is walked once more for the next pass.
