# Measuring the targets

Every run used `scripts/measure_targets.sh` on a new 32-core AMD EPYC virtual machine that ran nothing else: 48 x 8 disks on tmpfs,
3,000 writes a second. No run had a violation. `ms` is p50/p99/maximum, `write` the write p99, `cpu` the server's milliseconds for each
request, and `scan` the records read for each request. "Steal" means that the cores waited for the host; it was highest while a new
machine first filled its memory, so the waves directly after a load are the worst.

## Final runs

The baseline and 0699935 alternately, each with its own loaded cluster, without steal. The first pair was the warm-up.

| commit | slowest pass (ceiling), s | page p99, ms | write | cpu | scan |
| --- | --- | --- | --- | --- | --- |
| 6308f90 | 16.0 (8.62), 14.9 (8.73), 15.2 (8.53), 15.2 (9.03) | 37, 34, 34, 35 | 175, 143, 160, 149 | 0.95, 0.87, 0.89, 0.88 | 90 to 91 |
| 0699935 | 12.8 (8.57), 12.4 (8.39), 12.0 (8.61), 13.1 (8.84) | 30, 26, 25, 28 | 178, 147, 147, 156 | 0.69, 0.65, 0.63, 0.69 | 65 to 67 |

The slowest pass is 0.82 of the baseline's; write p99 is the same. Sources of docs/performance.md:

| commit | figures |
| --- | --- |
| 0699935 | the four waves above, the real disk, the clients |
| 2fb7743 | two waves of `cold-start`, 14.4 (9.87) and 14.5 (9.41) s; a first wave of 18.4 (10.1) s with steal; the other rows |
| 2fb7743, on the development machine | the 30-minute loop, the plot, two runs of one lister |
| 7139ee9 with cgo, on the development machine | waves of 12.6 (6.60) s after the load and 13.5 (6.59) s; with one arena, 11.2 (6.08) and 10.6 (6.47) s. One lister had 0.33x and 0.44x |
| 3db0e65 | `after-delete`; first waves of 19.0 (9.94) s with steal and, on the development machine, 15.6 (6.54) s |

The loop had 33,829 passes and 5.4 million writes, with no error or violation. Its rate was 33,400 to 40,700 pages a second in tenths, lowest in the last two,
and its slowest page took 1.2 s, in the first tenth. Neither was investigated. Small GET and HEAD are about 10% slower than in the earlier runs, and the root listing
now costs more CPU in the larger bucket; the added index levels of compaction.md are the likely cause of both.

Everything below is from before compaction.md and the other changes that listing-wave.md lists.

## Conclusions of the earlier runs

- The wave is no faster than the baseline beyond the variation between runs, and its write p99 is worse. The cause of that was not
  found: at 7c4da74 with 1 million objects it was 211 to 247 ms in five of six runs, and the paced purge, the 4 ms batch delay and the relay's limit landed together after that.
- Wrong guess: one scheduler thread for each node. It saved CPU on a busy machine, but lowered PUT/s and raised write p99 here.
- Rejected: asking only 2 disks for a manifest and k for a shard (f518dd2). GET and HEAD were 26,586 and 31,112 a second in one run and 21,879 and
  24,623 in the other, with 24,980 and 28,464 for the unchanged code between them. No gain showed, and both are already 10x MinIO. Keeping shard files open was not tried.
- Distributed MinIO refuses 127.0.0.1 in a container, but accepts a second address on the loopback device of a private network namespace.
  Its directory walk with 200 listers and 3,000 writes a second, and its client workflows on 48 nodes, both ran into a timeout of 270 s.
- Not run: the 30-minute memory loop, the 2-minute capped loop, 2 million objects on a real disk, and repeats of most rows other than the wave.

## The wave, alternately with the baseline

| commit, in run order | slowest pass (ceiling), s | page p99 (ceiling), ms | write | cpu | load, PUT/s |
| --- | --- | --- | --- | --- | --- |
| 6308f90, steal | 24.8 (9.66) | 56.1 (18.6) | 293 | 1.37 | 12,406 |
| 058fa76, steal | 21.5 (9.50) | 50.8 (17.7) | 463 | 1.18 | 14,763 |
| 6308f90, some steal | 20.4 (10.1) | 43.3 (19.5) | 171 | 1.15 | |
| 058fa76, direct writes | 17.9 | 43.3 | 302 | 1.03 | |
| 058fa76 | 15.6 (8.63) | 38.8 (15.9) | 368 | 0.84 | |
| 058fa76, direct writes | 17.1 | 45.1 | 391 | 0.99 | |
| 6308f90 | 15.9 (8.52) | 35.5 (15.6) | 150 | 0.91 | |
| 058fa76 | 16.0 (9.18) | 38.8 (16.7) | 354 | 0.87 | |
| 058fa76, direct writes | 14.7 | 37.3 | 260 | 0.85 | |
| 533b41a, another machine, steal | 20.2 (9.35) | 48.3 (17.0) | 361 | 1.16 | 15,970 |

## Sources of docs/performance.md at a2a796d

| commit | figures |
| --- | --- |
| 533b41a (built with cgo) | wave run 3, the listing table, forced walks, node failure, the waves on a real disk, clients, the third run of small objects, the second of the large one |
| 058fa76 | wave runs 1, 2 and 4; one lister (649/1,961, 657/1,878 and 712/1,782 pages/s); `slow-disk` and its plot |
| 7c4da74 | forced walks with 20 listers, on 1 million objects |
| c20f393 | the other runs of small and large objects, the peers' object rates, the load on a real disk |

The real-disk waves ran on a copy of a cluster that was loaded on tmpfs, so its files were in the page cache.
At c20f393, on 50,000 objects, one lister on the real disk got 43 pages/s and 200 got 1,694: short passes waited for disk syncs.

## Settings, each by itself

1 million objects; variants alternate; each cell lists its runs. At 5850ce2, whose default was one scheduler thread:

| variant | PUT/s | slowest pass, s | write |
| --- | --- | --- | --- |
| 1 thread | 9,755, 13,724, 11,934 | 9.97, 8.71, 9.17 | 361, 276, 305 |
| 2 threads | 14,068, 14,853, 13,737 | 8.61, 8.60, 8.49 | 213, 207, 222 |
| 1 thread, direct writes | 13,569, 15,685, 14,835 | 9.13, 8.79, 8.35 | 203, 199, 203 |
| 1 thread, 4 ms batch delay | 12,860, 12,172, 11,939 | 8.23, 8.70, 8.22 | 250, 287, 255 |
| 2 threads, direct writes | 15,485 | 8.66 | 203 |

With the capped cache, readahead of 1, 2 and 24 blocks gave 10,260, 10,277 and 10,652 pages/s. V2, V1 and `start-after` gave 24,382, 7,651 and 5,449.
Forced walks gave 887, 1,067 and 1,008 pages/s (healthy, a slow disk in one set, in every set), with a p99 of 739, 427 and 501 ms.

At 7c4da74, with 2 threads:

| variant | slowest pass, s | page p99, ms | one lister, pages/s | V1, pages/s | staggered over 4 s: slowest pass, s |
| --- | --- | --- | --- | --- | --- |
| default | 10.1, 7.90, 7.81 | 53, 36, 33 | 619, 454, 624 | 4,165, 2,861, 3,609 | 6.92, 6.89, 6.99 |
| rewalk | 8.19, 7.80, 7.99 | 37, 36, 36 | | 1,059, 1,148, 1,098 | 9.14, 8.92, 8.81 |
| readahead 0 | 9.33, 9.41 | 84, 78 | 274, 238 | | |
| readahead 4 | 8.06, 8.51 | 34, 36 | 621, 394 | | |
| neighborCount 1 | 8.10, 8.16 | 37, 35 | 536, 409 | 4,235, 4,071 | |
| neighborCount 16 | 9.78, 9.51 | 55, 54 | 652, 603 | 8,677, 8,935 | |

The unpaced tombstone purge stalled some of these runs, so the V1 column and small differences are not reliable. One run each:
gzip gave 11,971 pages/s against 25,469. Forced walks of 20 listers gave 756, 779 and 510 pages/s with hedging, and 741, 793 and 614 when scanning all disks.
Beside one lister, write p99 with a slow disk in one set and in every set was 64 and 49 ms for k = 12, and 160 and 57 ms for k = 8.

## The first survey, at 8dd8e2d

```
load --concurrency 1024 (151 s)  [steal 674 core-s]
 load: rate=13233 ms=67.8/233/522 cpu=1.58 MiB=167
cold-start  [steal 105 core-s; first wave after reopening the cluster]
 simultaneous: pass=24 rate=16644 ms=5.05/68.5/1071 write=1122 cpu=1.36 scan=102 walks=236 MiB=365
 simultaneous ceiling: pass=9.96 rate=40171 ms=3.5/18.4/89.5 cpu=0.23
 staggered: pass=18.6 rate=16160 ms=3.36/40.4/961 write=605 cpu=1.4 scan=88.1 walks=233 MiB=455
 staggered ceiling: pass=2.01 rate=31579 ms=0.73/2.78/13.8 cpu=0.25
 one lister: pass=3.45 rate=578 ms=1.06/7.23/95.4 write=81.1 cpu=39.9 walks=230 MiB=455
 one lister ceiling: pass=1.13 rate=1773 ms=0.49/0.99/2.55
rotate 8s
 same node: rate=22004 ms=4.26/46.5/555 write=411 cpu=0.98 scan=140 walks=138 MiB=443
 rotating: rate=15955 ms=5.92/99/752 write=496 cpu=1.47 scan=158 walks=108
markers 8s
 v2: rate=21856 ms=4.26/50.3/957 write=311 cpu=1.01
 v1: rate=7202 ms=20.8/164/472 write=187 cpu=3.05 scan=206 walks=58
 start-after: rate=5232 ms=24.6/197/449 write=201 cpu=4.53 scan=272 walks=49
slow-disk 8s  [from here steal under 10 core-s]
 healthy: rate=20861 ms=4.31/47.9/698 write=506 cpu=1.14 fallbacks=2 (first wave after reopening)
 slow in one set: rate=23900 ms=4.18/34.8/518 write=255 cpu=0.9
 slow in every set: rate=25210 ms=4.02/35.2/502 write=235 cpu=0.87
slow-disk --force-walk 8s
 healthy: rate=526 ms=314/1637/2733 write=1482 cpu=57.6 scan=27634
 slow in one set: rate=649 ms=213/1167/1903 write=929 cpu=46.5 scan=38030
 slow in every set: rate=558 ms=217/2319/2860 write=1078 cpu=54.1 scan=46591
node-failure 10s (ms and write cover ALL nodes)
 healthy: rate=25833 ms=3.98/33.1/547 write=250 cpu=0.82
 slowed: rate=24271 ms=3.98/43.8/5678 write=1809; other nodes: p99 1.28x, max 406 ms, write p99 559, 0 errors
 paused: rate=22144 ms=4.14/53.9/7734 write=3523; other nodes: p99 1.66x, max 746 ms, write p99 1264, 0 errors
 killed: rate=23354 ms=4.18/44.2/513 write=496; other nodes: p99 1.35x, max 513 ms, write p99 501, 0 errors
small-cache 10s
 uncapped: rate=25370 ms=4.06/38.8/411 write=427 cpu=0.89 walks=185 MiB=408
 capped: rate=10599 ms=10.5/120/424 write=158 cpu=2.41 scan=1383 walks=1000 MiB=256
amplification (no writers)
 first page: rate=161 ms=5.47/16.7/18.6 cpu=39.2 scan=19371
 last page: rate=241 ms=3.86/6.95/8.5 cpu=29.3 scan=12227
 tenth: pass=1.64 rate=24409 ms=3.29/97/439 cpu=0.81 scan=231 walks=23
 full: pass=13.5 rate=29601 ms=3.6/30.9/315 cpu=0.68 scan=89 walks=234 MiB=395
directories 8s
 directory walk: pass=7.65 rate=5251 ms=21.2/449/2372 write=1227 cpu=5.16 scan=749 walks=149 fallbacks=2090 MiB=445
 max-keys=1: rate=9062 ms=18.2/113/458 write=187 cpu=2.75 scan=193 walks=107
root-listing
 tenth: rate=79.5 ms=12.2/18.4/24.1 cpu=214 scan=29737
 full: rate=82.5 ms=11.8/20.8/50 cpu=191 scan=29583
```

## A 30-minute loop on a small cluster

At 533b41a, built with cgo: 4 nodes with 8 disks on 4 shared cores, 60,000 objects, 16 listers, 300 writes a second. 49,835 passes had no error or violation. Peak memory was 493 MiB, but the last quarter's peak was 1.23 times the second quarter's, so this run does not show flat memory. It does not tell a leak from a heap that grows toward its soft limit. The 48-node loop ran for only 200 s.
