# Where the wave's time goes on the full rig

## The question

On one machine the listers and the nodes share 32 cores, so a run cannot say whether a full-size wave waits for the servers, the network or the clients,
nor which machines finish last and why. Nothing since 0.2.0 had run on the full rig, and `sync` and `scan` had never run on 40 million keys.
The smallest cluster that answers this is the full rig itself: 48 servers and 25 clients with 4 cores.

## Method

Commit ce30e5b5, before the speed work of 0.4.0. 40 million objects, 200 listers, 3,000 writes a second, a cold cache, and one run of each row.
The machines are VMs on shared hosts, and their network is tunnels that use the VMs' own cores. Every answer was checked, with no violation.
`scripts/sample_machine.py` ran on every machine, and `scripts/report_time.py` made the figures. A client machine has finished when its 8 listers have.

## The table

| | import | proxied wave | its ceiling | direct wave |
| --- | --- | --- | --- | --- |
| **time** | 767 s | 87 s | 76 s | 1,137 s¹ |
| **limit** | 83 s² | 18 s³ | 18 s³ | 220 s⁴ |
| first pages: half, 90%, last of the clients | | 0.4, 0.7, 0.8 s | 0.01 s after their starts | 0.3, 0.4, 0.5 s |
| finished: half, 90%, last | 761, 764, 767 s | 58, 76, 87 s | 41, 55, 76 s | 548, 1,121, 1,137 s |
| long tail | 3 s | 11 s | 21 s | 16 s; from the 21st client to the 22nd, 460 s |
| a page or PUT: median, p99 | 185, 1,480 ms | 0.98, 5.8 ms | 0.79, 5.1 ms | 6.2, 51 ms |
| write p99 | | 375 ms | | 175 ms |
| clients: computing | 9% | 39% | 36% | 7% |
| clients: kernel, mostly sockets | 18% | 33% | 43% | 24% |
| clients: taken by the host | 15% | 5% | 8% | 11% |
| clients: waiting | 59%, for the servers | 24%, for each other | 14% | 59%, for the network |
| servers: computing | 35% | 20% | | 13% |
| servers: kernel | 28% | 20% | | 20% |
| servers: waiting for their disks | 2% | 5% | | 6% |
| servers: taken by the host | 10% | 9% | | 14% |
| servers: idle | 24% | 46% | | 47% |
| a client receives | | 19 MB/s | | 167 MB/s |

The percentages are shares of the cores, until 90% of the clients had finished.

1. The slowest server was restarted after 1,020 s, which moved its listers to the next. At their rate, they would have needed about 1,550 s.
2. An earlier estimate of the least CPU time for a PUT at 12+4, 0.4 ms, on 192 cores. The servers spent 1.67 ms, and the tunnels about 0.8 ms.
3. A lister alone needs 0.22 ms to receive, parse and check a page: 320,000 pages on 4 cores. That assumes a server that costs nothing. The ceiling's server costs another 0.19 ms.
4. 92 GB of XML for each client, at 420 MB/s, the best rate that any client reached.

## Why the last were last

**Proxied: slower machines.** A page cost the last client 0.68 ms of CPU and the first 0.40 ms, for the same work, and its host took another 11%. The ceiling's last client lost 40% to its host,
and was the fifth fastest in the wave. So the ratio of the slowest passes, 1.15, is luck, and that of the medians, 1.39, is the figure to use.
Of that, 1.22 is more CPU time for a page, and 1.13 is idle cores. Our reading is that the 8 listers run in step, and wait together for one block to be rendered.

**Direct: one slow server that was also healing.** Its host took up to 60% of its cores. In the import it fell behind, and missed over 5 million of its 13 million shards.
It then rebuilt them for over 20 minutes, with 2.1 of its remaining 2.7 cores: a quarter in the garbage collector, a quarter in the committer, and a sixth in scans of the payload collector.
Its four listers got 26 pages a second instead of about 120. A stock client stays with a server that answers, however slowly.

**Import: the slowest server of each set.** All clients finish together, because every PUT needs 12 of 16 disks. The servers that lost most to their hosts answered 300,000 PUTs with 503, which were repeated.

## Also in this run

| | result |
| --- | --- |
| ceiling of the direct route, 25 s | 18,352 pages a second. The wave had about 22,000 in its first 4 minutes; the hosts' load varies by more than that difference. |
| exact `ls` of 40 million keys to Parquet, under 3,000 writes a second, on one client | 25.4 s, 37 s of CPU, 574 MiB |
| `examples/billing.py` through `scan`, likewise | 53.2 s, 54 s of CPU, 241 MiB |
| a second import of 40 million objects, after the waves | 20,000 PUTs a second instead of 52,000, so it was stopped after 6 minutes, and **`sync` was not measured** |

In the second import, the four busy servers that were profiled spent 24 to 33% of their CPU time in the garbage collector's workers. One had a live heap of 1.15 GB under the soft limit of 1.5 GiB:
473 MB of blocks from the waves, and 335 MB of Pebble's. The machines have 16 GB.

## What follows

| finding | kind | change |
| --- | --- | --- |
| The proxied wave is bound by the clients' cores. | busy | Give them less to do: send a page without a copy, and render ahead of the listers. |
| The direct wave is bound by the network: a client receives 2,300 bytes of XML for each key, where a proxy receives 26. Pages are 13% of the servers' CPU time. | network | None on the server. Use the proxy, `ls` or `sync`. |
| One healing server triples the slowest direct pass. | tail | Healing yields to that node's listers. |
| Index reads, for the cold walk and for healing, took 36% of the servers' CPU time in the wave directly after the import. | busy | The same scheduler. |
| A full listing cache leaves the garbage collector too little room. | busy | Derive the memory limit from the machine. |
