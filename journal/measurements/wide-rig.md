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

## 992 nodes, with 0.2.0

Since the run above, a bucket's first use goes through one node of each group, idle connections close, blocks and barriers pass through intermediaries, and `init --format` asks 31 nodes.
The rig was 16 nodes on each of 62 VMs with 3 vCPUs, with `max_procs` 2, 192 MiB of listing cache and a 640 MiB limit for each node. Formatting and starting took about 30 s.

| commit, clients | run | result |
| --- | --- | --- |
| 6a4f93f, 16 | 400,000 PUTs into a new bucket | 7,460 a second, no error, slowest 11 s. A load of 2 million was stopped unfinished. |
| | 200 listers, 3,000 writes a second, after a restart | exact; median 48 s, slowest 61 s, first page p99 3.6 s, write p99 5.3 s; 779 pages from walks, of which 200 are first pages; 59 errors, SlowDown for delayed writes where shown |
| | the same again for 14 s | 1,778 pages a second; first page p99 910 ms; slowest page 8.3 s |
| | without writes | median 6.9 s, slowest 15.5 s, first page p99 219 ms |
| | the ceilings, and 1,000 listers | lost to wrong start times in the commands |
| 4c428ef, 12 | 200,000 PUTs into a new bucket | 6,863 a second, no error, slowest 3.2 s |
| | 200 listers, 1,000 writes a second | exact; median 25.3 s against the ceiling's 2.5 s; 501 pages from walks; write p99 6.2 s |
| | 1,000 listers, 1,000 writes a second, a 10 s timeout; 10 nodes killed and 10 paused after 13 s | **collapse:** 183 pages a second, 998 passes failed, 42% of the writes acknowledged, no violation. The ceiling's median was 11.5 s. |

So the 503s at a bucket's first use are gone, but the wave misses every target: 1.25 times the ceiling, 500 ms for a first page, and finishing with faults.

In the 14 s run, the one server examined was 8% idle, with 50 runnable threads and half of its time in the kernel; the tunnel had used more CPU time than its 16 nodes. The cluster made 2.9 million calls for 52,000 writes
and 26,000 pages, with 1.04 frames in a socket write. Nodes suspected a peer 9,355 times, walked 148 blocks where about 45 cover the bucket, and 49 pages fell back to a walk after 5 s.

Wrong guess: that the writes alone saturate this rig. A third of the rate was no better. The overload more probably feeds itself: a late block is walked again by a second owner, a page that waits 5 s
starts a walk of 744 scans from a gateway that must first open connections to 62 groups, and the handshakes make more pings late. The bound on such walks is for each gateway, so the cluster's grows with its size.

### The collapse on one machine

`dev --nodes 480 --disks-per-node 1 --set-size 16 --parity 4` on 20 cores of a shared machine reproduces it in a minute: load 60,000 objects, then
`bench wave --cold --writes-per-second 1000 --duration 6s`. Single runs:

| build | pages a second | slowest page | block walks | then 500 listers |
| --- | --- | --- | --- | --- |
| 0.1.0 | 35 | 14.9 s | 34 | did not finish in the time allowed |
| 4c428ef, with 100,000 objects and 10 s | 366 | 12.2 s | 94 | 434 passes failed |
| fallback after 30 s instead of 5 | 206 | 8.2 s | 36 | did not finish |
| that, every hedge delay times 10, and the times to ping, suspect and close times 5 | 1,775 | 1.6 s | 7 | 675 pages a second, no error |
| only the listing path's hedge delays times 10 (d3defee, reverted) | 59 | 7.7 s | 19 | did not finish |

So 0.1.0 collapses too, and the fallback walks are not the cause by themselves. The last run shared its cores with tests, and its load was half as fast, so it is weak evidence.
The remaining suspect is the suspicion after 300 ms of silence, which sends a hedge at once. Longer times would delay the reaction to a paused node, so they need the fault tests before they are kept.
