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

## Limits

Connections are not shared by key, since a connection has none until it sends a request. Stream buffers and disk queues are first come,
first served, and a saturated drive is not an overload signal. A gateway polls only the 64 nodes that follow it.
