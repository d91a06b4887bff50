# The full rig through proxies

48 servers and 25 clients with 4 vCPUs, 40 million objects with an ETag each, 200 listers, and 3,000 writes a second until the last lister finished.
The load and the first wave ran a7f4442. All nodes were then restarted, and the rest ran 4c428ef. The figures that users need are in [docs/scale.md](../../docs/reference/scale.md).

## Load

636 s from 8 clients with 12,288 PUTs in flight: 73,000 a second at first, and about 60,000 at the end. One server answered 1,870 PUTs with SlowDown
in the first minute, and the slowest PUT took 4 s. All were repeated; the cause of that stall was not examined.

## Targets

| target | measured | verdict |
| --- | --- | --- |
| slowest proxied pass 60 s | 100.3, 85.7 and 89.0 s; median 49.7, 49.7 and 50.2 s | missed |
| at most 1.25x the ceiling | 1.69, 1.44 and 1.50x one ceiling run of 59.4 s; medians 1.32 to 1.34x | missed |
| direct, no worse than 0.87x its ceiling | 0.91x over 20 s; no whole direct pass was run | met |
| 32 bytes for each key and client machine | 26.0 to 26.1 | met |
| staggered, indexes not cached and 4 servers cut off: 1.3x together | slowest 100 s, 1.12 to 1.17x the runs before and after it; median 66.3 s, 1.33x | met for the slowest pass |
| each of the three alone: 1.15x | not run, for lack of machine time | |
| no page over 500 ms, and no error | 348 ms; the 2,536 errors were writes sent directly to the 4 servers. The client was the benchmark's. | met |
| proxy memory 512 MiB | 485 to 489 MiB | met |
| `ls` to Parquet 10 s | 14.4 s cold, 13.6 s warm | missed |
| `du` 5 s, and 1 s warm | 3.6 s; 1.26 and 1.17 s | met; missed |
| median V1 page: V2's 8.5 ms plus 3 round trips | 37.0 ms cold and 38.8 ms warm; 26.3 ms proxied. 0.1.0 took 30 ms on other VMs. | missed |
| 80,000 directories a second; slowest 1 s; write p99 1.5x | 12,841, 6.3 s and 2.3x direct; 18,457, 3.4 s and 4.9x proxied. 0.1.0 had 4,919. | missed |

## Bottlenecks

**The slowest pass is the slowest machine.** One VM was last in all three waves and against the ceiling. A page cost its listers 0.41 to 0.44 ms of CPU and its proxy 0.39 to 0.42 ms,
against 0.17 and 0.14 ms on the fastest VM of the first wave. Little of that shows as stolen time (4 to 7%), so its cores were probably shared hyperthreads. The second-slowest machines took 67, 78 and 68 s,
and the fastest 33, 27 and 25 s. That VM's ceiling alone takes 59 s, so no proxy could have met the minute there with more than 1% of overhead.
[proxy-speed.md](../decisions/tools/proxy-speed.md) has the roofline and the tries.

**The first wave after the load** scanned 81 records for each page, and later ones 7. So the range digests saved nothing until the restart had computed them again, or background scans were still running; this was not isolated.
Its first pages took up to 1.26 s and its write p99 was 311 ms, against 55 to 92 ms later. Its median pass was the same.

**V1.** A barrier waits for the slowest of three feed holders, and each of those for 12 of 16 nodes. The median server was 60% idle. The one holder among the four busiest servers was 29% idle
and spent 22% of its process's time in rounds, mostly sending replies; the other three lost 23 to 40% of their time to their hosts. A page costs the cluster 8 to 9 ms of CPU, writes included.
With four listers on a gateway a barrier serves little more than one page, so sharing saves few messages, and the pacing of barriers and polls adds its own waits. The proxy's eight listers share more.

**Directories.** The 8 s runs were cold, and walked 1,059 and 1,449 blocks. They mostly measure those walks; a warm rate was not measured.

**`ls`** used 17 s of user and 12 s of system time, about half of its four cores, and a warm cache gained 5%. The tunnel's own CPU time and the syncs of a 2.2 GB file are the suspects. It was not profiled here.
A `diff` of the two Parquet files was stopped after about 25 s, unfinished.
