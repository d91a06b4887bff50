# Listings beside an overload of writes

## Problem

After [the new limiter](overload-admission.md), pages on 3 server cores were still at 0.59 of their rate 10 to 20 s after a burst, and at 0.28 beside an import.

All figures are from 16 nodes on 3 cores of a 32-core AMD EPYC machine, with the client on 2 and six such rigs at once. 48 listers page 30,000 keys beside writes at 0.3 of the capacity.
Each figure is one run, and every page was checked. The capacity varied from 2,000 to 4,200 PUTs a second between machines, and equal rigs differ by up to a factor of 2.
The baseline is 3 to 11 s after the load. **Without any trigger, later intervals had 1.06 to 1.37 of it**, so a ratio above 1 is no gain.

## Causes

The first two of a pass's 30 pages take over half of its time. In a burst they took 959 and 2,331 ms, and the others 34 ms.

| cause | evidence | change | effect by itself |
| --- | --- | --- | --- |
| In the first group, the rendezvous hash makes node 0 the feed's holder. It was also the only relay. | Its profile had both roles, and twice the CPU time of the others. | The holder and its standby become relays last. | Not separable from the noise: 700 pages a second before the trigger without it, and 1,219 with it, one run each. Together with the next row, 0.21 became 0.46 beside an import on a slower machine. |
| The marker of a second page queues in that relay. | Second pages took 2 to 3 times as long as first ones. | A gateway relays its markers itself. | With direct calls in the experiment: 220 to 325 ms against 383, and 570 to 740 against 1,008 beside an import. |
| A barrier passed every old change of its range. | Under churn, `visitChanges` grew to 14% of the holder's time. | It scans the recent changes if those are fewer. | Not timed. |
| Barriers time out after 500 ms, at a ping of 10 to 40 ms. | First pages took 400 to 1,500 ms. | Up to 3 s, a node waits for 100 pings. A proxy is unchanged. | Fallbacks on 4 nodes during an import: 0 and 0 against 7 and 7. The page rate did not change. |
| After a restart of the feed, pages walked for 10 to 15 s. | 50 of 50 pages in a simulation. | The answer "not covered" ends an outage, and a block that was covered before is walked again at once. | At most 5 of 50. |
| Beside listings, writes get little more than their steady rate, so a backlog drains slowly. | 1,589 writes a second against 1,252 offered: a queue of 4 s lasts 18 s. | See below. | |

Wrong guess: that timeouts of the feed sustain the overload after a burst. In the 20 s after one, 3 of 13,000 pages walked.

## The queue beside listings

| queue | pages 10 to 18 s after a burst | PUTs lost by an import with three attempts |
| --- | --- | --- |
| 2 s | 1.04 to 1.27 at a capacity of up to 2,700; 0.59 at 3,700, before the changes above | 0, 16, 18, 45, 111 |
| 4 s | 1.09 to 1.33 at 2,700; 0.14 to 0.70 at about 4,000 | 0 in seven runs at 2,700; up to 561 in imports that began during a backlog |
| **4 s, times the fraction of the flow that is admitted** | 1.16, 1.17, 1.25, 1.37 at 3,300 to 3,600 | 0, 0 |

A closed loop that waits for up to 3 s returns to the whole queue after a stall. One that waits for 3 to 4 s and retries at once may go on being refused in part.

**Cost.** An acknowledged write of a burst may wait for 4 s, where 0.3.0 aimed at 1.2 s. A queue of 2 s refuses imports, and in its first seconds a burst cannot be told from one.

## Options that lost

| option | beside an import | during a burst | 10 to 18 s after it | why not |
| --- | --- | --- | --- | --- |
| the lowest limit of 24, for comparison | 0.40 to 0.47 | 0.15 to 0.50 | 1.09 to 1.33 | |
| a lowest limit of 12 | 0.54, 0.57 | 0.25, 0.44 | 0.68, 0.69 | no clear gain |
| a lowest limit of 8 | 0.39, 0.51, 0.66 | 0.57, 0.63, 0.65 | 0.98 to 1.31; 0.34 to 0.49 at a capacity of 3,700 | The best during a burst. The steady writes alone need 8, and an import of 350 PUTs for each node at 200 ms would be refused. |
| a flow for each bucket | 0.55 | 0.26 | 1.29 | Steady writes failed a tenth as often in the burst. It needs two levels of fairness, or a key gains by naming many buckets. |
| that, and a limit of 4 for the largest flow alone | 0.42 to 0.59 | 0.19 to 0.34 | 0.51 to 0.78 | The steady writes become the largest flow, and stay behind. |
| the same with a limit of 2 and a target of 8 ms | 0.71 | 0.18 | 0.83 | The import lost 635 PUTs, and the steady writer still lost 3,990 after the burst. |
| that limit of 4, and every node a relay during a backlog, on a slower machine | 0.13 | 0.05 | 0.57 | |
| refusals delayed by 3 s | 0.46 | 0.28 | 1.04 | no gain |
| five times the share for a move | | | | With 900 writes a second, pages were at 0.16, and the move had not ended after 150 s. |

## Results

| case | target | 3 cores | 16 cores, 2 million keys, a proxy |
| --- | --- | --- | --- |
| pages 10 to 18 s after a burst | 0.9 | 1.16 to 1.37, four bursts | 0.86 |
| pages during a burst | 0.5 | 0.16 to 0.32 | 0.54 |
| pages beside an import | 0.8 | 0.26, 0.30 | 0.95 |
| goodput at 2.5 and 5 times the capacity | 0.9 | 0.81 and 1.07 | |
| pages of a proxy that forwards too many writes | 0.8 | 0.58 | |
| pages 0 to 10 s and 10 to 20 s after 4 nodes return | 0.7 | 0.46 and 1.20 | |
| pages during a rebuild, with only the first three changes | 0.7 | 0.97 | |
| 3 minutes of churn, every 30 s | 0.9 | 1, 0.95, 0.74, 0.60, 0.54, 1.09; disk use 516 to 697 MiB | |
| pages while 8 nodes are added: 30,000 keys, 300 writes a second | 0.7 | 0.61; it ended after 124 s | |

A cold wave on 48 nodes and 300,000 keys had 27,888 and 25,754 pages a second, against 27,538 and 27,570 before. A PUT of its load took 1.73 ms of CPU time against 1.78.

## What stands in the way

- **The baseline saturates 3 cores.** It uses 2.8 to 2.9 of them, at a queue delay of 8 to 16 ms and with 8 writes in flight on each node. A limit that keeps pages at 0.8 is below what the steady writes need.
  A first page needs two barriers, and a second one a marker and two more. Each waits for 12 of 16 processes in the kernel's run queue, where calls have no priority.
- **A burst still costs writes of the same access key.** They share its flow, and 2,000 to 3,100 of them ran out of attempts.
- **A move** with 60,000 to 80,000 keys and 900 writes a second did not end within 150 s in any run. On a busy machine, the holder and its standby stopped answering during one, and the switch waited for a disk that then healed. The cause of that stall is unknown.
- **Churn** dips for about a minute, while purges run. That was not profiled, and the run of 30 minutes was not made.
