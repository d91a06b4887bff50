# C1: a very slow node keeps its clients waiting (open)

**Found by** the benchmarks on 48 servers. `TestKnownBugVerySlowNodeQueuesInsteadOfRefusing` lets one node run for 2% of the time beside an import, and expects an answer within 5 s.

**Cause, by reading.** The replies to that node's own calls share their sockets with its peers' requests, which arrive faster than it reads them.

| attempt | slowest answer in three alternating runs, s |
| --- | --- |
| none | 8.6, 11.1, 5.8 |
| A caller refuses new calls once 64 are ahead of the last answered one, and the first of them is 1 s old. | 6.3, 8.3, 5.03 |
| The node refuses S3 requests after four consecutive timers were 150 ms late. | 5.05, 2.3, 14.9 |

Neither met the bound, and neither was kept. By reading, the first also turns a short pause of a node that a quorum needs into failed requests, and the second refuses requests on any starved machine.
