# The local rig's targets in 0.2.0

Directory walks are three times as fast as in 0.1.0, and a wave with nothing to share nearly twice. The main wave, V1 and small PUTs are no faster, and DELETE and a single lister are slower.
Most targets are missed. No run had an error or a violation.

## Method

`scripts/measure_targets.sh` on 48 x 8 disks with 2 million objects, on two new 32-core AMD EPYC virtual machines. The builds were static, and the newer one was the client of both.
Each build loaded its own cluster; then they ran alternately, each time after a restart and a warm-up of 4 s. 72 GiB of memory were written once beforehand, so that no run paid for its first use.

| machine | old | new | waiting for the host |
| --- | --- | --- | --- |
| A | 728e839 (0.1.0) | a7f4442 | under 1% of the CPU time; up to 2% in the first and last runs on the real disk |
| B | 6308f90 | 9d17fcb | 2 to 15% in the runs, and 18 and 28% in the loads |

Figures are from A unless marked. Those marked "earlier" are from the named entry, on an earlier commit and a smaller rig. The time on B ended during `queue`, so
that scenario, `long-keys`, `small-buckets`, staggered starts and the waves with faults were not repeated.

## The wave and writes

| | target | 0.1.0 | 0.2.0 | verdict |
| --- | --- | --- | --- | --- |
| slowest pass, s | 0.7x | 12.5, 13.4, 12.4 | 13.8, 13.0, 15.2 | **missed**: 1.10x, 0.97x, 1.23x |
| the ceiling's | | 8.70, 9.19, 9.10 | 9.46, 8.71, 9.33 | |
| page p99, ms | 1.5x the ceiling's | 27.1, 28.2, 26.1 | 26.9, 25.3, 28.2 | **missed**: 1.58x, 1.58x, 1.68x |
| the ceiling's | | 16.2, 16.8, 16.7 | 17.0, 16.0, 16.8 | |
| write p99, ms | | 146, 149, 149 | 132, 131, 169 | |
| server CPU ms a page | | 0.65, 0.70, 0.66 | 0.74, 0.68, 0.82 | |
| records scanned for each page | | 65, 65, 65 | 8.3, 8.7, 8.5 | |
| proxied: slowest pass, s | | | 15.5, 15.0, 16.7 | |
| the regrouping of packages | within 5% | | | **not shown**: not timed by itself here |
| first and second wave after the load, s; one run | 1.1x | 16.6, 14.3 | 13.8, 13.5 | met: 1.02x |
| real disk: slowest pass, s | 1.2x tmpfs | 20.9, 19.1, 18.5 | 18.1, 20.1, 24.9 | **missed**: 1.31x, 1.46x, 1.80x |
| real disk: write p99, ms | 250 | 824, 824, 776 | 308, 521, 643 | **missed** |
| PUT/s, 50,000 objects | 1.7x | 13,994, 20,711, 16,952 | 19,371, 17,361, 18,556 | **missed**: 1.38x, 0.84x, 1.09x |
| PUT/s of the load; one run | | 22,402 | 19,363 | 0.86x |
| GET/s | | 27,416, 25,620, 23,938 | 27,794, 26,832, 26,774 | |
| HEAD/s | | 31,122, 28,941, 25,846 | 30,060, 30,150, 29,105 | |
| DELETE/s | | 26,392, 25,344, 23,794 | 22,725, 22,224, 20,849 | 0.86x, 0.88x, 0.88x |
| space after the load, MiB | | 21,706 | 16,860 | |
| one cold lister, pages/s | 0.7x the ceiling's | 637, 598, 684 | 454, 482, 526 | **missed**: 0.28x, 0.28x, 0.30x; on B 0.26x, 0.29x, 0.29x |
| the ceiling's | | 2,011, 1,885, 1,537 | 1,643, 1,745, 1,751 | |
| own prefixes: slowest pass, s | 2x as fast | 0.95, 1.21, 1.01 | 0.54, 0.51, 0.60 | **missed** in two of three: 1.76x, 2.37x, 1.68x; [another series](../decisions/listing/range-digests.md) had a median of 3.3x |
| device bytes for each byte of 1 KiB objects; [earlier](../decisions/disks/write-journal.md) | 12 | 30.7, 29.3, 31.9 | 18.5, 18.5, 18.6 | **missed** |
| the same for overwrites of 200 KiB | 3, and flat | 7.8 | 1.85 | met |
| device bytes read for each key of a cold walk; [earlier](../decisions/disks/write-journal.md) | 600 | 1,759 | 1,015 | **missed** before the range digests; not repeated here |

The real disk had a copy of the cluster from tmpfs, with all 2 million objects, so its files were in the page cache.
[density.md](../decisions/disks/density.md) has the targets for dense disks, and [the manual](../../docs/reference/scale.md) the figures from many machines.

On B, the first version took 17.8, 28.1 and 24.3 s, and 0.2.0 took 19.7, 23.0 and 18.7 s, beside ceilings of 10.7, 12.9, 11.0 and 11.4, 12.4, 10.5 s.
Page p99 was 41, 71, 55 against 40, 49, 40 ms, and write p99 191, 427, 235 against 189, 265, 191 ms. The medians are 0.81 to 1, but the ranges overlap.

## Listings without a token

| | target | 0.1.0 | 0.2.0 | 0.2.0, proxied | verdict |
| --- | --- | --- | --- | --- | --- |
| V2, pages/s over 5 s | | 29,834, 25,535, 24,550 | 25,233, 25,010, 20,921 | 23,865, 26,555, 23,214 | |
| V1 | 0.7x V2 | 11,239, 10,018, 9,689 | 11,028, 11,331, 9,651 | 11,640, 12,391, 11,205 | **missed**: 0.44x to 0.46x; proxied 0.47x to 0.49x |
| `start-after` | 0.7x V2 | 11,051, 9,418, 9,518 | 11,028, 10,387, 9,441 | 12,026, 12,536, 11,116 | **missed**: 0.42x to 0.45x; proxied 0.47x to 0.50x |
| directories, requests/s | 3x | 11,572, 10,208, 9,555 | 33,076, 36,390, 32,410 | 31,171, 30,539, 28,892 | met in two of three: 2.86x, 3.56x, 3.39x; proxied in one: 2.69x, 2.99x, 3.02x |
| their slowest request, s | 1 | 3.19, 3.28, 3.48 | 0.79, 0.84, 0.65 | 0.59, 0.60, 0.75 | met |
| their write p99, ms | 1.5x the wave's | 1,369, 1,252, 1,239 | 195, 361, 260 | 127, 143, 150 | **missed** in five of six: 1.48x, 2.76x, 1.54x; proxied 1.84x, 1.99x, 1.55x |

## Other shapes, one run each

| | target | 0.2.0 | verdict |
| --- | --- | --- | --- |
| `night` on B: starts over 60 s, not 10 minutes; buckets of 400,000, 50,000 and 50,000 | waiting adds 10% | median pass 2.9%, 3.7%, 3.4%; worst 19%, 39%, 11% | met by the median, **missed** by the worst |
| the same, proxied | the same | median 2.9%, 5.5%, 4.6%; worst 13%, 20%, 22% | the same |
| a poll behind 109,000 deletes; [earlier](../decisions/listing/slow-shapes.md) | 3x the CPU time | 1.03x; with a delimiter 0.78x | met |
| 2,000 small buckets at once; earlier | no `SlowDown` | none | met |
| keys of 1,024 bytes; earlier | within the memory limit | 428 MiB | met |
| three passes over 3,000 directories of 50 keys, on B | no walk of the whole bucket | 793,492, 535,459 and 0 records; 223, 65 and 14 ms | partly met: a full scan by 12 disks reads 1.8 million |
| two pages with `max-keys=1`, on B | far below 83,000 records | 1,155 | met |
| ListParts of 1,000 parts; uploads by directory; [earlier](../decisions/listing/multipart-listings.md) | no call or scan for each | 23 ms from 211; 120 records from 60,758 | met |
| 1 GiB through the proxy, on B | 0.9x the direct rate | PUT 1.83 against 1.88 s; GET 0.86 s on both | met |

## Bottlenecks

- **The wave, PUTs and one lister:** the writes keep about 21 of 32 cores busy ([range-digests.md](../decisions/listing/range-digests.md)). A write is still 32 calls, and no single cost in it is large
  ([write-relay.md](../decisions/writes/write-relay.md), [write-journal.md](../decisions/disks/write-journal.md)). Wrong guess: that cold walks were a large part of the wave. They now scan an eighth of the records, and a page costs no less CPU time.
- **V1:** four more hops for each page, each of which waits for a core, while a barrier serves only 1.3 pages ([barrier.md](../decisions/listing/barrier.md)). The ratio rose from 0.39 mainly because V2 was slower.
- **The real disk:** 384 journals sync one device. The doubled page rate that [write-journal.md](../decisions/disks/write-journal.md) measured with 50,000 objects did not show with 2 million. The cause was not traced.
- **DELETE and one lister** are slower than in 0.1.0, also for no traced cause. On A they ran about 45 s later after the restart than 0.1.0's, when tombstones may have been purged.
  On B they ran early, and were no better.

## The figures of 0.1.0

This was docs/performance.md, with the targets of that release. [targets.md](targets.md) has its runs. Its dataset had only 3,841 ETags.

### The wave

200 listers each page through the bucket from a cold cache, under 3,000 writes a second. Step: `wave --cold --with-ceiling`.

| | target | six runs on two machines | directly after the load¹, three machines |
| --- | --- | --- | --- |
| slowest pass, s | | 12.0 to 14.5 | 15.6 to 19.0 |
| the ceiling's, s | | 8.4 to 9.9 | 6.5 to 10.1 |
| ratio | 1.67 | 1.39 to 1.54 | 1.82 to 2.39: **missed** |
| pages a second | | 27,401 to 33,149 | 20,991 to 25,532 |
| page p99, ms | | 25 to 33 | 42 to 45 |
| ratio to the ceiling's | 2.5 | 1.6 to 1.9 | 2.2, 2.4 and 2.8 |
| write p99, ms | 250 | 147 to 178 | 255 to 383: **missed** |
| server CPU for each page, ms | ceiling 0.23 | 0.63 to 0.77 | 0.77 to 1.05 |

¹ That wave also pays for compactions that the load left, and for the virtual machine's first use of 8 GB of memory.

The ratio depends on the machine. On one whose ceiling took 6.1 to 6.6 s, a build with cgo took 10.6 to 13.5 s in four runs, which is 1.64 to 2.05 times as long.

The cores are the limit, and the client takes a third of them. Without writers the slowest pass takes 10.7 s.
With a fresh walk for every page the rate is 1,494 pages a second. With `--gzip` it is 12,840, because loopback bytes cost less than compression.

### Listing

| case | step | target | measured | |
| --- | --- | --- | --- | --- |
| starts staggered over half a pass | `cold-start` | 1.67x the ceiling's pass, 2.5x its p99, write p99 250 ms | 16.1 and 14.3 s against 5.3 and 4.6 s (3.1x); p99 3.5x and 3.9x; write p99 205 and 182 ms | **missed**² |
| cache capped at a quarter of the listing | `small-cache` | 0.5x the uncapped rate, over 2 minutes | 0.68x (21,412 pages/s) | met |
| each page to another node | `rotate --duration 8s` | 0.5x the rate | 0.96x | met |
| one lister, cold | `single-lister` | 0.4x the ceiling's rate | 0.35x, 0.36x, 0.36x (724 to 757 pages/s); 0.38x and 0.41x on another machine | **missed**³ |
| V1 markers; `start-after` | `markers --duration 8s` | 0.25x the V2 rate | 0.36x and 0.31x; 0.37x and 0.34x | met |
| 2 million objects against 200,000 | `amplification` | 1.2x the cost of a page | CPU 0.90x, records read 0.98x | met |
| last page against the first, fresh walk | `amplification` | the same cost | CPU 0.88x, records read 0.62x | met |
| root listing, 2 million against 200,000 | `root-listing` | the same cost | records read 1.00x; 18.2 against 14.4 ms, CPU 1.49x | met for records only |
| directory walk; `max-keys=1` | `directories --duration 8s` | 5x MinIO | 9,199 against 134; 9,080 against 139 a second⁴ | met |
| 90% of 2 million objects deleted | `after-delete --objects 2000000 --purge-wait 150s` | no page over 1 s; normal cost after the purge | slowest page 504 ms; records read for each page 8.2x, then 1.12x | met |
| memory | `memory` | 512 MiB a node, flat for 30 minutes | 464 MiB; last quarter 1.00x the second | met |

² Both servers get the same starts, but the faster one finishes most passes before the next begin. The target needs a simultaneous ratio of 1.3.
³ The writes and the walks keep about 20 cores busy, so pages wait for threads. The ceiling has neither.
⁴ MinIO had only 10,000 objects, 20 listers and 100 writes a second, because it did not finish under the full load.

### Faults

One disk is 10x slower. The target is a page p99 and a write p99 of at most 1.2x those of the healthy cluster. One write p99 misses it.

| page p99 / write p99, ms | healthy | in one set | in every set |
| --- | --- | --- | --- |
| `slow-disk` | 26 / 140 | 26 / 152 | 26 / 164 |
| the same | 26 / 142 | 29 / **252** | 26 / 155 |
| the same on another machine, plotted below | 24 / 163 | 23 / 158 | 23 / 152 |
| `slow-disk --force-walk --duration 5s` | 327 / 361 | 347 / 375 | 287 / 320 |
| the same with `--listers 20` | 43 / 58 | 37 / 55 | 40 / 56 |

![Page p99 over a cold wave, with and without slow disks](slow-disk-latency.png)

One node fails in mid-wave (`node-failure --duration 8s`). In the third run it holds a change feed, and the starts are staggered. The figures cover the other nodes.

| | target | slowed | paused | killed |
| --- | --- | --- | --- | --- |
| page p99 over healthy | 2 | 0.92, 0.84, 1.13 | 0.91, 0.90, 1.01 | 1.02, 0.92, 1.00 |
| slowest page, ms | 1,000 | 327, 317, 491 | 153, 293, 316 | 199, 252, 292 |
| errors | 0 | 0 | 0 | 0 |

### Objects

MinIO 2025-01 has the same 48 x 8 layout with EC:4, and ran with 256 requests in flight against Shardwalk's 1,024. The cores waited for the host during
its run; another run on a quiet host reached 1,051 PUT/s. SeaweedFS 4.18 is one process with one copy. The peers ran on other machines of the same type.

| step | request | target | Shardwalk | peers | |
| --- | --- | --- | --- | --- | --- |
| `small-objects --objects 100000 --concurrency 1024`, three runs | PUT/s | 16,000 | 18,648 to 20,253 | MinIO 790, SeaweedFS 10,176 | met |
| | GET/s | 2x MinIO | 21,859 to 22,838 | MinIO 2,091 | met |
| | HEAD/s | 2x MinIO | 25,072 to 25,945 | MinIO 2,414 | met |
| | DELETE/s | 2x MinIO | 19,945 to 21,222 | MinIO 418 | met |
| `large-object` | 1 GiB PUT, s | level with MinIO | 2.0 | MinIO 2.1 | met |
| | 1 GiB GET, s | level with MinIO | 0.9 | MinIO 1.6 | met |

Loading 2 million objects into a new virtual machine runs at 14,936 to 17,991 PUT/s.

### On a real disk

All 384 disk directories share one ext4 file system on a virtual disk, whose syncs are the limit.

| step | result |
| --- | --- |
| `load --concurrency 1024` | 5,946 PUT/s |
| `wave --listers 1 --duration 20s` | the target of 3,000 writes a second is held, with a write p99 of 140 ms |
| `wave --cold --with-ceiling`, three runs | slowest pass 21.3, 18.4 and 17.9 s (1.8x to 2.2x the ceiling's); page p99 46 to 56 ms; write p99 630 to 875 ms |

### Real clients

Total seconds to upload, upload again, copy, move, download, download again and delete; Shardwalk / MinIO. Step: `clients`, with
`RIG_NODES=4 DISKS_PER_NODE=4`.

| | AWS CLI | boto3 | rclone | s5cmd | s3cmd | mc |
| --- | --- | --- | --- | --- | --- | --- |
| 1,007 small files | 25.2 / 36.7 | 35.1 / 44.6 | 6.5 / 16.6 | 2.7 / 5.1 | 16.3 / 52.3 | 3.7 / 6.7 |
| one file of 256 MiB | 6.3 / 7.3 | 6.8 / 7.4 | 3.0 / 3.7 | 1.6 / 2.3 | 4.9 / 5.7 | 1.8 / 2.5 |
