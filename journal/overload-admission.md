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
