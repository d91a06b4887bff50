# Fairness between access keys

## Problem

A flood from one key should leave another key's page p99 within twice its idle value. Fair admission slots are not enough: 256 busy
requests fit in 512 slots, and then queue in the Go scheduler, which knows no keys.

Rig: 4 nodes with `max_procs` 4 and one tmpfs disk each (3+1), sharing 16 cores of a busy AMD EPYC machine with two small load programs.
One key runs 256 closed loops over all nodes: cached pages, forced walks or 1 KiB PUTs. The other pages through 60,000 objects on one
node, with 1 ms between pages, for 3 s. Its time includes parsing.

## Result

Three runs each, alternately without and with the overload signal. Idle p99 was 3.9 to 5.3 ms.

| flood | p99 over idle, without | with | flood's requests/s, without | with |
| --- | --- | --- | --- | --- |
| pages | 7.0, 7.2, 9.3 | 1.0, 0.8, 1.1 | 35,300 to 36,000 | 15,200 to 16,400 |
| walks | 2.3, 2.3, 3.1 | 0.8, 0.6, 0.9 | 7,600 to 8,800 | 2,900 to 3,600 |
| PUTs | 5.7, 4.1, 5.5 | 1.9, 1.2, 1.9 | 24,600 to 25,100 | 11,400 to 14,600 |

The flood pays with 40% to 65% of its rate, because low latency needs idle cores.

## What was tried

- **A fixed limit near the core count** was not built. Pages and writes also wait for peers, so it would cap a node that is not busy.
  The signal is instead the runtime's histogram of scheduling delays, or a queue of walks.
- **Only the node's own signal** (200,000 objects, one run). A page flood on the lister's node went from 22 times idle to 1.6, but floods
  over all nodes stayed at 3.8 (pages), 2.7 (walks) and 12 (PUTs): the other gateways saw one key. Busy gateways now poll their peers.
  In that run a PUT flood on one node fell from 15,800 to 1,100 a second, the worst cost seen.
- **Gentler control** gave the flood more and missed the goal (one run each):

  | delay before a rise, cut, late wake-ups | p99 over idle: page flood on one node, on all | pages/s on all |
  | --- | --- | --- |
  | 500 ms, to 50%, 5% above 0.25 ms (chosen) | 1.3, 1.5 | 14,700 |
  | 100 ms, to 75%, the same | 2.9, 2.2 | 21,400 |
  | none, to 75%, the same | 3.6, 2.3 | 24,600 |
  | 200 ms, to 75%, 5% above 1 ms | 4.5, 4.6 | 30,700 |
  | 200 ms, to 75%, 20% above 0.25 ms | 5.0, 5.6 | 34,200 |

- **The lowest limit for writes.** The wrong guess was that PUTs delay pages through the cores. The tail was the second page of each
  pass, whose marker write queues with the flood's: its median was 17 ms with a limit of 8 and 4.5 ms with 4, against 3 ms idle.
  A limit of 2 was no better, and cost the flood more.

## The wave with two keys

The throttle first took any flow with more than 8 requests in progress for a flood. A wave whose listers and writers have different keys
showed two mistakes. The concurrency of writers with a fixed rate rises when listers overload the node, so they were limited too, and their queue grew.
Listings without a token, at a limit of one, had no other request to share a barrier with; that is the presumed cause of their slowdown.
Every flow now keeps 800 requests a second on each node, which covers the main job's 3,000 writes on 4 nodes.

Rig: 8 nodes with `max_procs` 2 on tmpfs, 150,000 objects, 16 cores of a busy machine. One `bench wave` has 200 listers for 3.5 s, and
another 3,000 writes a second and one slow lister. The figures are ranges of three alternating runs. Every write was acknowledged, but the runs are shorter than the 5 s after which a waiting request is refused.

| listers | measure | one key | two keys, before | two keys, now |
| --- | --- | --- | --- | --- |
| tokens, direct | write p99, ms | 102 to 140 | 1,067 to 1,144 | 64 to 123 |
| | pages/s | 13,800 to 21,200 | 15,000 to 17,300 | 12,200 to 17,900 |
| tokens, proxied | write p99, ms | 54 to 129 | 1,453 to 1,939 | 58 to 136 |
| | pages/s | 14,500 to 21,100 | 11,500 to 20,700 | 10,200 to 20,600 |
| V1 markers | pages/s | 3,800 to 9,200 | 2,100 to 2,200 | 6,700 to 6,800 |
| directories | pages/s | 4,800 to 8,900 | 1,000 to 2,000 | 3,900 to 6,600 |

The token rows measure the guarantee for writes alone (5a4b192), and the last two rows its extension to listings (a38a513).
The extension costs some fairness. On 4 nodes, another key's page p99 was 0.9 to 1.2 times idle under V1 and directory floods, and
2.3, 1.2 and 1.5 times under a flood of forced walks, against 0.9 to 1.2 before. The floods of the first table were not run again.

## Limits

Connections are not shared by key, since a connection has none until it sends a request. Stream buffers and disk queues are first come,
first served, and a saturated drive is not an overload signal. A gateway polls only the 64 nodes that follow it.
