# The wide rig: 2 million objects on 480 machines

The goal was about 1,000 machines. A request for 1,000 VMs failed after 9 minutes for lack of machines, and the time left allowed one smaller attempt:
480 servers with 1 vCPU and one disk each (30 sets of 12+4), and 25 clients with 4 vCPUs. **Nothing was measured at 1,000.** The VMs are those of
[the full rig](full-rig.md); at this size their tunnels also delay the first packet to a peer that has been idle for 30 s.

## The problem found beforehand: a full mesh

With 192 node processes on one saturated machine, a load left 50,524 connection ends, where one connection for each pair makes 36,672. A gateway whose relay was slow sent
its write to all 16 disks, and the handshakes made more relays slow. With more than 8 groups, a gateway now hedges to the group's next relays and sends directly only after 2 s.
I did not repeat the local run. On the VMs the load left a median of 181 connections on a node, of 479 peers.

## Idle

Over 15 s, the median node used 0.26% of a core (the worst 0.65%) and 32 MiB, and sent 2 frames a second. The busiest, a set's coordinator, sent 30: two for each other disk.
That is 3.7 frames a second for each disk, as in a cluster of 16 nodes with 8 disks each (3.7).

## Load: one relay limits a group

The load ran at 9,766 PUT/s with the servers 10% busy. All of a group's writes passed through one 1-vCPU relay, and a closed loop collects at the slowest of the 30.
In a wide cluster each gateway now takes its own relay in each group, which needs no more connections. That gives up the sharing of socket writes (1.9 frames a write before, 1.0 now) and raises
the CPU of a PUT from 4.7 ms to 7.0 ms. 250,000 objects then loaded at 15,111 PUT/s, and at about 26,000 in the last seconds. The slowest PUT took 7 s in both runs.

## The wave

Build A is ea66886. Build B has the spread relays, and also copied 24 blocks ahead to a gateway instead of 6.

| run | slowest pass | median pass | page p99 | first page p99 | slowest page | write p99 | block walks (about 225 needed) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ceiling | 55.1 s | 19.1 s | 27 ms | 47 ms | 0.3 s | | |
| A, connections not yet open | 61.2 s | 30.2 s | 57 ms | 689 ms | 4.1 s | 537 ms | 381 |
| A, again | 52.7 s | 27.4 s | 51 ms | 290 ms | 3.2 s | 399 ms | 282 |
| B, connections open | 61.6 s | 28.5 s | 57 ms | 486 ms | 3.0 s | 260 ms | 349 |
| B, 10 servers (2%) killed or paused for 20 s | 81.2 s | 31.1 s | 57 ms | 1,133 ms | 5.6 s | 399 ms | 352 |

All five waves of this entry had no violation. The slowest pass says little, since it is set by the busiest host, for the ceiling too; the median is the better comparison.
As on the full rig, the write rate falls as clients finish.

In the fault run 4 of the 10 were in one set, and 65 servers had just been restarted, so many connections were new. 99.7% of the writes were acknowledged. The 5.6 s page is the client's 5 s timeout at a paused gateway.

Where the time goes: a gateway waits 1.8 ms for a page on average (0.25 ms on the full rig). It has only one lister, so it shares nothing, and each owner sends its 0.5 MB block to 200 gateways
from one core. The extra walks are probably hedges to a second owner.

I expected that fan-out to limit the wave, and deeper copying to fix it by making more owners send at once. It cut the mean wait from 1.8 ms to 1.4 ms, but no pass got faster, and there were more walks.
It is reverted; the commit is "listcache: copy further ahead in a wide cluster". So release 0.1.0 has B's relays with A's readahead, a combination that did not run on the VMs.

## An accident: 65 servers down

My restart script started 65 servers while their killed predecessors still held the port, so they exited, and a wave ran without 14% of the cluster and with no connection open. The 24 clients that started finished 192 exact passes, the slowest in 72 s.

About 3,600 requests got 503. In the one log that I read, they were scans of set 6 that lacked a quorum because one more of its nodes answered no ping for 5 s. The requests were PUTs and DELETEs, so the scan is presumably
the first lookup of the bucket, which every gateway sends to the same 16 nodes at once. The first load's clients also needed up to 9 s to prepare. This is not fixed.

## What would break next

None of this is measured.

- **A bucket's home set.** Each node connects to it for the bucket, the marker and the samples: 1,012 connections on the busiest node here, and it grows with the cluster.
- **Connections.** A wave connects every gateway to every owner. The median node had 550 afterwards, and idle ones are never closed.
- **An owner's fan-out.** With 1,000 listers on as many gateways, an owner sends 500 MB for each block, which is seconds. Gateways would have to fetch from each other in a tree.
- **Calls for each group.** A first page, a block walk and a report of quorum each call every group, so their cost and their tail latency grow with the cluster.
- **`init --format`** probes every node from every node. I avoided those 230,000 probes by formatting from a copy of the cluster file with loopback hosts.
