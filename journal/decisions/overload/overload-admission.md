# Admission in which no overload outlasts its cause

## Problem

16 nodes on 3 cores: after a burst of 10 s at 2.5 times the write capacity, pages stayed at 0.02 of their rate, and the burst itself had a goodput of 0.16.
A write stopped counting after 500 ms, and ran above the limit after a wait of 5 s, so a slow cluster received more writes than a quick one.

## What takes the cores

Profiles of all 16 nodes, one run each on a noisy machine:

| state | finding |
| --- | --- |
| before the burst | The servers are 85% busy, with writes at 0.3 of the capacity. Little is left to drain a backlog. |
| 10 to 20 s after it, old code | The write path. Serving pages is about 1%. |
| writes counted to their end, every refusal at once | 10,500 attempts a second, and 66% of the CPU time in the HTTP server: about 150 µs for a refusal, against 1,300 µs for a write. Goodput was 0.22. |
| the same run | The low rate selected one relay. Its process got a sixteenth of the cores, and was bypassed as suspect 1,816 times. |

Of a refusal, `encoding/xml` was about a tenth, and the signature less. The rest is system calls and `net/http`, so refusing before the signature would gain little, and could not be fair.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How long does a write count? | 500 ms; until it ends | Until it ends, or 5 s. An upload whose body has arrived waits in its flow's own queue, and can be refused. That deleted the second queue. |
| When is a request refused? | Cuts of standing queues, which told open loops from closed ones by their growth, with 8 constants; a timeout alone; the expected wait | The expected wait. A burst whose client bounds its requests in flight is a closed loop, so growth does not identify it. |
| A shorter queue once a flow has been refused | | Rejected by reasoning: one stall would keep a closed loop refused for ever. |
| How are refusals paced? | 1,000 a second for each core; relative to the admitted requests | Relative. Nodes that share cores never reached the fixed rate. |
| Where do delayed refusals count? | In the queue's bound; in their own | Their own. A full queue left them no room, and 3,500 clients that retry at once had 0.32 of the rate of 128. With their own bound: 1.29, 1.17 and 1.00. |
| More relays with a backlog | Always; only without listings | Only without. In one pair of runs, pages during a burst kept 0.36 with all relays and 0.54 with one. |
| The target of 50 ms while refusing; a lowest limit of 512 for the cluster | | Deleted. Both gave a burst more of the cores, and the second was sized for 48 nodes. |

**Cost.** An acknowledged write of a burst may wait for 4 s, where the cuts aimed at 1.2 s. On the real cluster those had taken 6 s and more.

## Constants

16 nodes on 3 cores and the client on 2, six such rigs at once on an idle 32-core AMD EPYC machine. **One run each**, without a wrong answer or a lost write.
48 listers run beside writes at 0.3 of the capacity, and all clients share one access key. The figures are pages relative to the 6 s before the burst.

| lowest limit; expected wait, s; delay of a refusal, s | during the burst | 10 to 20 s after it |
| --- | --- | --- |
| 24; 4; 1 | 0.26 | 0.21 |
| 12; 4; 1 | 0.28 | 0.31 |
| 8; 4; 1 | 0.40 | 0.38 |
| 24; 4; 4 | 0.34 | 0.31 |
| **24; 2; 1** | 0.27 | 0.59 |
| 12; 2; 1 | 0.33 | 0.58 |
| 12; 4; 0 | 0.45 | 0.71 |

A short queue drains sooner, so beside listings it holds 2 s. Wrong guess: that a lower limit would restore the pages. It gained little, and on busier cores a limit of 8
refused the steady writes without any burst. Refusing at once probably helps because the steady writer runs out of retries sooner, which is no gain.

| delay of a refusal, s | goodput at 2.5 times the capacity | at 5 times | capacity, PUTs a second |
| --- | --- | --- | --- |
| d802bf2 | 0.26 | | 3,531 |
| 0 | 0.49 | 0.78 | 3,797 |
| **1** | 0.68 | 0.90 | 3,700 |
| 2 | 0.74 | 0.76 | 4,032 |
| 4 | 0.84 | 0.95 | 3,497 |

A quick `SlowDown` and a goodput of 0.9 conflict on such nodes. A tenth of 3 cores pays for 2,000 refusals a second, and the clients attempt 11,000 unless the answers are held back.
The delay stays at 1 s. This client also opens about 2,500 connections a second, because it keeps at most 14,000.

| case | d802bf2 | now |
| --- | --- | --- |
| pages of a proxy that forwards 1.5 times the capacity, against another proxy | 0.00 | 0.73; 0.74 and 0.75 with other constants |
| pages beside an import of 64 PUTs for each node | 0.19 | 0.28; 0.36 at a lowest limit of 12; 0.50 with that and a target of 8 ms |

## Not solved

[A later entry](overload-listings.md) replaces the queue of 2 s, and has newer figures for the first three items.

- **Pages during and after a burst, and beside an import.** In one import, pages in mid-pass took 26 ms against 8, but the mean of all pages was 122 ms against 27.
  So the three pages of a pass that wait for a barrier, a marker write or a report take most of the time. Those calls need a priority over writes, which no limit at the gateway gives them.
  A block that has timed out is also skipped for 15 s, which outlasts the burst.
- **The collapse remains on slower cores.** One run of the final code on a busy machine, with a third of the capacity above, had pages at 0.13 during the burst and 0.14 from 20 to 30 s after it.
  About 150 pages in 10 s timed out into walks, and writes were still being refused. It was not profiled. Nothing was run on 16 cores.
- **An import beyond its queue** is refused in part, and a client with three attempts then loses some PUTs: 17 in the run above, where d802bf2 lost none. `shardwalk bench load` continues while other requests succeed.
- **[V1](../../bugs/overload/V1.md).** Its second test requires that 750 writes a second never wait under a permanent signal of overload, and `TestFloodYieldsToListingsOnOverloadedPeers` that 1,000 fall below 500 under the same.
  A lowest limit of 20 did not change the first bound.
- **[C1](../../bugs/overload/C1.md)** still shows, with 7.7 s. [stress-6](../../bugs/overload/stress-6.md) was not run again.
