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
