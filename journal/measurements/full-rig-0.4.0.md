# 0.4.0 on the full rig

## The questions

The [last run](wave-time-full-rig.md) preceded the shared pages, the background scheduler, the new admission and the derived memory limit, which all answer its findings.
On one machine the listers and the nodes share the cores, and 40 million objects do not fit beside 200 jobs. So only the full rig, 48 servers and 25 clients with 4 cores, can answer:

1. How near to its ceiling is the proxied wave now, and what does the proxy of 0.3.2 reach on the same servers?
2. Do 200 real jobs (`ls` and `sync --check`) on 40 million keys all end exact under 3,000 writes a second, and how long does the slowest take?
3. What does the wave keep beside an import, and at 3,000 versioned writes a second?

## Method

Two buckets of 40 million objects, loaded by d732e79f in 741 and 878 s. The servers then ran 8a0cb639, and 9bbf9329 for the second restart. The cluster ran for 78 minutes.
The hosts were much busier than [last time](wave-time-full-rig.md): they took 16% of the clients' CPU time and 20% of the servers' on average, and up to 56% and 65%. So the two runs do not compare. No run had a violation.

## 1. The proxied wave misses its target

| whole passes | fastest client | median | slowest | slowest page |
| --- | --- | --- | --- | --- |
| wave, while nodes healed | 49 s | 65 s | 211 s | 1,047 ms |
| ceiling | 29 s | 47 s | 157 s | 201 ms |
| wave | 37 s | 66 s | 218 s | 624 ms |
| wave | 38 s | 62 s | 245 s | 515 ms |

The median is 1.32 to 1.40 times the ceiling's, and the slowest 1.34 to 1.56, against a target of 1.15. In the last wave, the first client lost nothing to its host and took 39 s; the last lost 56% and took 246 s.

Whole passes vary too much to compare builds, so these ran for 15 s in turn. A ratio is the median of the 25 clients' own ratios.

| client and proxy | pages a second | proxy's CPU for a page, ms | ratio |
| --- | --- | --- | --- |
| 0.4.0 | 95,989, 103,312, 106,222 | 0.254, 0.238, 0.239 | |
| 0.3.2 | 103,442, 94,208, 102,516 | 0.292, 0.307, 0.289 | 0.4.0 is 0.98, 1.11 and 1.05 times as fast |
| [rendering ahead](../decisions/listing/proxy-render-ahead.md) | 114,551, 103,864, 110,004 | 0.240, 0.247, 0.254 | 1.12, 0.99 and 1.00 times as fast as 0.4.0 |
| ceiling | 154,442, 148,153, 157,586 | | 1.51, 1.47 and 1.39 times as fast as 0.4.0 |

Shared pages save the proxy 13 to 22% of its CPU time, but the gain in rate is within the noise. **Wrong guess:** that the clients' idle time, still 23%, is listers that wait for one block to be rendered. Rendering ahead won only in the first round, so it stays out.

## 2. 200 real jobs are exact

All 200 were exact, and each answer equalled a `diff` of the idle buckets. `ls` took 102 s in the median and 144 s at most; `sync --check` 119 s and 177 s. One node was still rebuilding.
99.05 to 99.28% of each client's writes were acknowledged, with a p99 of 1.2 to 1.4 s. That is barely above the 99% that a run needs, and the failures were not traced. This preceded the cheaper watches of e8f6f6e5.

## 3. Beside an import, and with versions

Waves of 15 s, in this order.

| | pages a second | write p99, ms | |
| --- | --- | --- | --- |
| proxied | 108,928 | 284 | |
| beside an import of 32,567 PUT/s | 88,119 | 3,065 | 0.79 of its neighbors. On 17 of 25 clients under 99% of the writes were acknowledged, so the run does not count. |
| proxied | 113,852, 118,526 | 350, 211 | |
| direct | 17,378, 19,114 | 255, 205 | |
| proxied, after versioning was enabled | 96,779, 105,062 | 1,670, 1,670 | 0.82 and 0.89; every write acknowledged |
| direct, likewise | 14,028 | 2,038 | 0.73 |

V1 markers through the proxy gave only 2,167 pages a second, with a median page of 71 ms on the one client that we looked at. 0.2.0 took 26 ms, on quieter hosts. Whether the barrier has become slower or only waited for the slow servers is **not known**.

## Not asked: a restart after the import

All nodes were stopped cleanly one minute after the second load. **17 of 24 sets then had no quorum, the last for 279 s.** The others were back within a second.
Every disk of those sets compared all records with all 16, presumably because its coordinator had fallen behind the change logs. A node served about 430 million records, and copied 12.

The [comparison by digests](../decisions/growth/comparison-by-digests.md) followed from that. With it, a restart directly after an import of 170 s at 55,700 PUT/s was served after 126 s, and one node's disks voted after 52 to 71 s instead of 186 to 279.
The two imports differ, and each is one run. A wave and a count of the second bucket were then correct. The outage still grows with the number of records, and is in the known issues.
