# Relaying small writes

Problem: a write is 32 calls, and 3,000 writes a second spread over 48 x 47 links leave about 1.5 frames for each socket write. With bare RPC processes that traffic alone took 12 to 21 of 32 cores, nearly all in system calls and wake-ups (transport.md).

Options:

- **Forward the whole PUT to a coordinator.** Fewest messages, but if the coordinator fails, the gateway cannot know whether it committed, and may not retry under a new version. Not built.
- **Forward each phase through a stateless relay**, one for each group. The gateway still chooses the version, and repeats the same idempotent requests directly if the relay is slow. Built.
- **Direct calls** (`storage.direct_writes`).

48 nodes, 1 million objects, idle machine, three alternating rounds of a restart, 60,000 PUTs and a cold wave:

| variant | PUT/s | slowest pass (s) | write p99 in the wave (ms) | server CPU (ms a page) |
| --- | --- | --- | --- | --- |
| relay, 2 threads a node | 14,068, 14,853, 13,737 | 8.61, 8.60, 8.49 | 213, 207, 222 | 0.91, 0.94, 0.92 |
| relay, 1 thread | 9,755, 13,724, 11,934 | 9.97, 8.71, 9.17 | 361, 276, 305 | 1.0, 0.86, 0.89 |
| relay, 1 thread, batch delay capped at 4 ms instead of 16 | 12,860, 12,172, 11,939 | 8.23, 8.70, 8.22 | 250, 287, 255 | 0.82, 0.87, 0.80 |
| direct, 1 thread | 13,569, 15,685, 14,835 | 9.13, 8.79, 8.35 | 203, 199, 203 | 1.0, 0.97, 0.91 |
| direct, 2 threads, one run | 15,485 | 8.66 | 203 | 1.0 |

Wrong guess: a fivefold cut in socket writes was expected to free several cores. The relay saves about 8% of the wave's server CPU. A wake-up is expensive on an idle core and much cheaper on a saturated one, and most of a write's remaining cost is in Pebble. The relay is also a queue: its node uses 2.1 times the CPU of the others, which caps the PUT rate.

The batch delay follows a third of the call latency, and a relayed call contains three such delays, so it sustained itself at its maximum. Capping it at 4 ms gained 6% in all three rounds.

Kept: the relay, with 2 threads and the 4 ms cap. A gateway now relays at most 12 requests at once, down from 64, so that a bulk load or a backed-up relay overflows to direct calls. That last change was not timed by itself; targets.md has the result of the combination.

## A relay for each gateway under a high load

In a bulk load, RPC was 45% of the nodes' CPU, because the requests beyond the limit of 12 went directly. The same happened to the wave on a real disk, where a phase takes over 100 ms.
If each gateway has its own relay in each group, a node has about 20 busy links instead of 47. 200,000 PUTs into a new cluster, in turn, on a shared machine:

| requests go to | PUT/s | server CPU, ms | socket writes | records healed |
| --- | --- | --- | --- | --- |
| the shared relay, and beyond 12 to the disks | 18,918, 16,388, 17,335 | 1.26, 1.40, 1.37 | 2.9 million | 0 to 6 |
| the shared relay, and beyond 12 to the own one | 14,697, 17,369, 16,745 | 1.35, 1.28, 1.34 | 1.7 million | 385 to 427 |
| the own relay | 15,914, 19,499, 19,463 | 1.25, 1.16, 1.15 | 1.5 million | 0 to 11 |

Wrong guess: that choosing for each request would combine the gains. Commits then overtook their prepares on the slower disks, and the shared relay stayed saturated.
At the wave's rate, own relays are too sparse: the pass took 14.9, 14.1 and 12.7 s against 17.2 (disturbed), 12.2 and 10.8 s.

Kept: a gateway moves all its requests to its own relays for a second whenever it exceeds 250 requests a second or 24 in flight. This replaces the limit of 12.

## One route

There were four routes: the shared relay, an own relay under load, hedged relays in a wide cluster, and direct calls. Commit 36e0268 last had them all.
Each phase chose anew, so with partial link failures a commit reached other disks than its prepare, and waited for the timeouts of the rest.
Now a write keeps the relay that answered, every cluster hedges to the next relays, a relay does not wait for suspect nodes, and a direct commit repeats its prepare.
With each of 16 nodes deaf to two others, the slowest of 14,630 PUTs took 0.18 s and none failed.

Wrong guess: that the own relay could serve all rates (commit 453aaf1). 48 nodes with 8 disks on tmpfs, an idle 32-core machine, 150,000 objects;
three clusters, each switched between the variants at run time. The waves looped for 3 s under 3,000 writes a second, and the PUTs had 512 in flight.

| relays in a group | wave, pages/s | wave, server CPU (ms a page) | PUT/s |
| --- | --- | --- | --- |
| 1 | 18,168, 19,915, 22,097 | 1.17, 1.03, 0.94 | 12,457, 14,299, 15,809 |
| 4 | 19,308, 16,055, 19,329 | 1.15, 1.37, 1.14 | 14,456, 15,317, 17,751 |
| 16 | 17,587, 17,534, 21,480 | 1.29, 1.24, 1.03 | 15,790, 15,538, 18,099 |

Kept: one route, whose number of relays follows from the write rate and the number of groups. Both ends have a reason on separate machines: one relay saves socket
writes and wake-ups on every server, and many keep one node from limiting the rate. That was argued, not measured there. Direct calls remain as the last resort,
for large shards and for small groups.

## The cost of a small write outside the disks

The roofline: a 2 KiB PUT at 12+4 is one HTTP request and 32 calls. At the 8 us of a call on a dense link (transport.md), the calls would take 0.26 ms.
A profile of 32 nodes on 16 cores had 1.3 ms a PUT: committers 34%, the HTTP handler 22%, RPC readers 20%, delayed socket writes 12%, the scheduler 7%.
Allocation was 10% and system calls 18% of the whole. A socket write carried 7.5 frames.

A reply waited twice, for the disks' commit tick and then for the transport's batch delay. In the same three clusters as above:

| variant | PUT/s | DELETE/s |
| --- | --- | --- |
| before | 14,366, 14,070, 16,553 | 16,914, 16,561, 19,759 |
| flush when the disks of a tick have replied | 15,136, 15,026, 17,276 | 16,075, 16,940, 20,015 |
| **and small frames concatenated as they are queued** | 15,790, 15,538, 18,099 | 17,686, 17,801, 20,174 |
| and a delay of 2 ms instead of up to 4 | 15,567, 15,611, 16,191 | 16,638, 15,833, 17,939 |
| and a delay of 6 ms | 13,278, 13,259, 14,269 | 13,951, 13,887, 15,904 |

Wrong guess: that a longer delay would save CPU. It cost more for each PUT. The relay also stopped copying its request, which was not timed.
The target of 1.7 times the rate of 0.1.0 is missed by far. No single cost is large.

## One call for each node

Wrong guess: that the target needs fewer calls. In commit 2176c1a, a relay collects its requests for a node during one batch delay, and sends them as one call with one reply.
Its first measurements were not kept. These follow [small-writes.md](small-writes.md#method), but with an empty cluster for each run, and after one untimed run of each build:

| | PUT/s | server CPU, ms | DELETE/s | server CPU, ms |
| --- | --- | --- | --- | --- |
| a call for each request (bcad941) | 19,781, 20,362, 20,597 | 1.26, 1.24, 1.22 | 20,136, 18,670, 20,232 | 1.29, 1.39, 1.32 |
| a call for each node (2176c1a) | 19,372, 19,299, 20,109 | 1.28, 1.29, 1.26 | 19,329, 18,222, 19,845 | 1.37, 1.44, 1.35 |

Both rates fell to 0.95x to 0.98x, and commit 94b0b56 reverts it. The likely reason is that the calls already share socket writes and TLS records. A batch saves only
frame headers and entries of the call table, copies each request once more, and makes each reply wait for the node's slowest disk.
