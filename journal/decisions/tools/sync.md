# `shardwalk sync`

## Problem

The nightly jobs are syncs, and stock clients spend 25 to 88 ms on a page. By extrapolation, tuned rclone needs 50 minutes for 0.1% of changes in 40 million keys.
They also miss overwrites of the same size, and a pass that is no snapshot lets them delete a renamed object. [The manual](../../../docs/user/sync.md) has the promises. Only the chosen option of each table was built, unless it has figures.

## Plan first, then copy

| option | result |
| --- | --- |
| Feed the copies from the join | A first copy would keep the pass and its watch open for hours, and the changes of an exact pass arrive only at its end. |
| Spool a plan, apply the changes to it, then copy | Chosen. A change is a later record of the same key in a sorted table. The overlap that is lost is one listing, about a second for each million keys. |

## State

A record says that two versions were equal. That cannot become false, so any record may be lost or outdated, and no write order has to survive a kill. One state even serves all sources of a directory.

| option | result |
| --- | --- |
| One file, rewritten by each run | 1.8 GB of writes for 40 million keys and 0.1% of changes, and a killed first copy has no state. |
| Pebble | It ends the process or retries for ever on a full disk, which is an ordinary event for a backup. |
| Immutable sorted runs | Chosen. 46 bytes for each key. A run writes only its changes. The same code sorts the plan and directories of any size. |

An idle sync of 1 million keys between buckets took 0.87 to 0.90 s of CPU time, and `diff` 0.89 s, so the state costs nothing measurable. To a directory on tmpfs it took 3.6 s, of which `find` with a stat of each file needs 2.0 s.

**Writes within the resolution of a time.** The design was to check again, in the next run, whatever had changed just before its copy. Between buckets that is two HEAD requests for an unchanged object, against the promise.
So a copy waits until its source is 1.25 s old instead. For a source file the check is a local hash, so it stays. Every destination file would have qualified, because its change time is that of the copy.
It gets the modification time of its source, which any later write replaces.

A PUT does not return the object's time. The record has a bound from the response's `Date`, and a later time only causes a comparison of headers.

## Deletes

Two listings can both miss an object that is renamed again and again. While a listing finds something to copy, there is now a third, and up to ten if they are quick.
A local directory needs no second listing if no directory's change time is near the walk, which halves a sync from it that has deletes.

An object that vanishes before its copy protects the destination's objects of its size, [unless their content differs](../../bugs/tools/sync-deferred-deletes.md). A 404 or 412 alone does not prove that it has: a store that normalizes `a//b` gives the same answers for an object that exists.
So a listing of that key decides, and an object that is listed but not served fails the run.

"Deletes come last" can never finish once the file `a` has become the directory `a/`. Such copies are repeated after the deletes of exactly the entries in their way.

DeleteObjects is not used: `encoding/xml` replaces a control character in a key by U+FFFD, which names another key.

## Files

A sync for each file would bound a download by the drive's latency. One `syncfs` precedes each batch of renames. It also waits for other programs: on a busy shared ext4, a test with a few runs on two files took 6.8 s,
and 1.1 and 2.3 s, under another load, after calls with nothing to write were left out. Its error is permanent, because the kernel reports a lost write once, and a file of the next batch may be the one.

## MD5

Two thirds of the CPU time of a large transfer was MD5, which s5cmd and mc do not compute for a download. One MD5 cannot use vector lanes, but 16 parts can. User time for 2 GiB in parts of 16 MiB, on 4 cores with AVX-512, two runs each:

| | `crypto/md5` | `minio/md5-simd` |
| --- | --- | --- |
| to a directory | 3.7 and 4.0 s | 1.3 and 1.5 s; s5cmd 0.1 s |
| from a directory | 3.8 and 4.0 s | 1.1 and 1.3 s |
| between endpoints | 3.9 and 4.1 s | 2.1 and 2.9 s |

The library never forgets a closed hasher, so they are pooled. Its global pool of channels is fatal under `testing/synctest`, so the tests with large parts use the real clock.
An object that was written whole and has no checksum remains bound by one core's MD5, about 0.5 GB/s. A concurrency of 16 instead of 64 was no faster for large objects in four alternating runs.

The plan was to write a leaner HTTP transport for small objects. It was not needed: with `net/http`, a copy takes a quarter or less of the best peer's CPU time.

## Memory

Against a scratch server that generates pages, with the peak resident size at 2 and 20 million keys: a first sync of equal sides 90 and 99 MiB, the next one 61 and 62, a dry run with every key missing 80 and 86, and a check with every key extra 95 and 85.
Over the block API, 1 million keys took 220 to 250 MiB, like `diff`, and a full copy of them 160 MiB. A full copy of 20 million was not run.

A check of 600,000 keys took about 510 MiB on 24 cores, the whole target. Three quarters of its allocations grew batches of entries: one pool served blocks of 1.5 MB and the cursor's batches of 256 KiB, and each core had two blocks in progress.
These are three alternating runs on a busy machine. The first row shows the segments alone.

| CPU seconds; peak MiB | before | segments of 64 KiB, and at most 8 decoders |
| --- | --- | --- |
| `sync --check`, 4 cores | 0.84 to 0.86; 222 to 229 | 0.54 to 0.64; 137 to 141 |
| the same, 24 cores | 1.48 to 1.90; 497 to 518 | 0.85 to 0.97; 174 to 178 |
| `ls` to Parquet, 4 cores, also with a smaller limit for row groups | 0.80 to 0.92; 244 to 259 | 0.60 to 0.73; 204 to 219 |

The hexadecimal ETags were then a tenth of the profile, and now use the routine of the pages. That was not measured by itself.

## Large objects

The first runs lasted a second, and three routes reached 0.8 of the best peer's rate. With 4 GiB and the nodes' CPU time, each had its own cause. The cores waited for the host for 4 to 19% of these runs, so CPU seconds say more than wall times.

| route | cause | change | client CPU, s | wall, s; best peer |
| --- | --- | --- | --- | --- |
| between clusters | The client hashed each part, and so did the destination. | The destination's MD5s must compose to the source's ETag, which covers both transfers. The client hashes until a store has shown that its ETags are MD5s. | 12.1, then 3.9 to 4.2 | 4.29 to 5.05; 5.39 to 6.31 |
| to a directory | MD5, which the fast peers omit | Verify by the composite checksum, which boto3 stores by default. It also covers SSE-KMS. | 13.4, then 7.2 to 7.5; 11.4 without a checksum | 2.50 to 3.28; 1.80 to 3.13 |
| the same | Nearly all 64 parts in progress were of one file, and the kernel writes to a file under one lock, on which the waiting threads spin. | A mutex for each file, and equal shares of the concurrency for the objects in progress. On a busy machine the mutex alone lowered the CPU time for 1 GiB from 1.9 to 2.0 s to 1.7 to 1.8. | see [below](#release-040) | |
| within a cluster | The nodes are the limit. Copying the parts costs them 37 to 40 s, and the peers' copies 34 to 39 s. | None. | 0.4 | 3.97 to 4.97; 3.80 to 4.37 |

A concurrency of 16 was faster on no route, in one run.

## Overload

The 503 of a HEAD has no body, so it was never taken for `SlowDown`. Against a store that admits 5 requests, 118 of 500 comparisons of headers failed.

| option | result |
| --- | --- |
| Take every such 503 for `SlowDown` | Not built. One unreadable key would hold the concurrency at 2, and end the run as an outage. |
| Only the first of each request lowers the limit | The test passed once, and then failed in 5 of 10 runs. Four refusals and the waits for their slots exceeded the timeout. |
| The same, without counting those waits | It failed in 1 of 200 runs: the first wave of refusals halves the limit only once, and the requests that had succeeded kept the capacity. |
| The first 15 lower it, and the waits do not count | Chosen. 600 of 600 runs passed. |

## What the tests found

- MinIO's CopyObject drops `Expires`. On a store without the block API, a copy on the server now sends the headers itself.
- The way back from a second site has no state, so it missed a change of headers alone. The procedure has `--compare-headers`.

By reading: on a slow link, 64 transfers all exceeded the timeout together, for ever. A timeout now lowers the concurrency, as `SlowDown` does.

## Measurements on an idle machine

[Performance](../../../docs/reference/performance.md#sync) has the commands and the hardware: 32 AMD EPYC cores without AVX-512. The peers were rclone 1.73.3, s5cmd 2.3 and conda-forge's mc. The code was that of b53fa1c, before the later fixes of filters and paths.
The cores waited for the host for 0.6 to 2.2% of the time. Every run that finished had the correct result. A cell is wall seconds / CPU seconds / peak MiB.

| 2 million objects, one run each | shardwalk | rclone |
| --- | --- | --- |
| first sync within a cluster | 552.68 / 388.89 / 163 | |
| first sync to a directory | 240.89 / 446.13 / 174 | |
| first sync from a directory: equal sides, no state | 20.19 / 73.65 / 211 | |
| 0.1% within a cluster | 1.40 / 2.18 / 256 | no result |
| 0.1% to a directory | 2.65 / 8.88 / 176 | 61.87 / 107.68 / 1,540 |
| 0.1% from a directory | 2.33 / 7.73 / 194 | 58.13 / 101.07 / 1,508 |

Each route had a timeout of 820 s, setup included, and all three reached it. The guess for the first sync within a cluster had been 200 s, so no time remained for a peer there.
On the other routes s5cmd was running at the timeout, and mc and the repeats of shardwalk had not started.

| full copy, three runs | shardwalk | rclone | s5cmd | mc |
| --- | --- | --- | --- | --- |
| small, within a cluster | 3.66/3.82/60, 4.24/3.77/61, 4.16/3.84/58 | 8.43/26.99/112, 10.17/29.23/113, 8.61/26.87/112 | 13.88/49.65/133, 15.53/52.97/135, 14.34/50.97/135 | 15.17/17.20/60, 12.31/16.00/59, 12.36/16.60/59 |
| small, between clusters | 3.93/5.17/91, 3.24/4.96/87, 3.08/4.83/88 | 5.79/20.04/112, 5.94/20.55/112, 5.47/18.64/112 |  | 11.99/24.38/66, 11.50/23.39/65, 11.77/23.92/66 |
| small, to a directory | 1.34/3.55/70, 1.43/3.62/87, 1.27/3.45/83 | 4.15/13.85/112, 4.24/13.92/109, 3.94/13.32/109 | 15.67/56.05/138, 13.53/47.90/138, 13.10/46.83/139 | 14.43/24.72/58, 14.20/24.05/59, 13.46/22.41/58 |
| small, from a directory | 1.73/3.53/83, 1.34/3.10/85, 1.66/3.40/81 | 4.43/15.54/107, 4.17/14.86/106, 4.21/14.99/108 | 14.31/49.62/708, 11.93/41.71/612, 13.04/45.31/607 | 14.37/23.98/52, 13.43/21.87/52, 14.73/24.58/52 |
| large, within a cluster | 1.19/0.12/35, 1.16/0.12/36, 1.23/0.14/35 | 1.00/0.09/73, 1.00/0.10/74, 1.07/0.13/73 | 0.97/0.06/20, 0.91/0.06/19, 0.96/0.08/19 | 1.17/0.12/33, 1.11/0.10/34, 1.09/0.12/34 |
| large, between clusters | 1.34/2.85/46, 1.27/2.92/47, 1.27/2.91/47 | 1.02/1.37/112, 1.01/1.40/115, 1.04/1.44/107 |  | 1.41/2.60/137, 1.45/2.68/133, 1.60/2.51/131 |
| large, to a directory | 0.83/2.42/57, 0.73/2.37/56, 0.74/2.55/57 | 0.89/2.88/193, 0.98/3.07/187, 1.04/3.10/188 | 0.55/1.18/20, 0.58/1.25/21, 0.59/1.28/21 | 0.62/1.40/34, 0.64/1.26/34, 0.69/1.37/34 |
| large, from a directory | 1.14/1.31/58, 1.13/1.38/58, 1.00/1.29/58 | 1.35/4.53/192, 1.32/4.47/202, 1.32/4.46/185 | 1.58/3.09/24, 1.48/3.00/24, 1.42/3.02/24 | 1.20/1.71/49, 1.26/1.79/50, 1.30/1.83/50 |

Small is 20,000 objects, and large is 8 of 128 MiB. The large copies last about a second, so a fixed cost of 0.2 s would explain their gaps as well as a lower rate.

**200 jobs, 12 nodes.** A run on 1 million objects timed out in its setup: the first sync copied 918,950 objects in 344 s. That is 2,700 a second, where the load before it, with 512 requests in flight and all nodes, wrote about 20,000.
On 100,000 objects, 153 jobs were exact, and the slowest took 28.78 s. 46 of the 100 `ls` named a gap of the change feed; the script does not print why one `sync --check` did not count.
2,947 of 107,982 writes failed, the first with `SlowDown`, and their p99 was 2.2 s. So the gaps do not need other programs' load, though the jobs themselves overloaded the nodes' cores.

| target | verdict |
| --- | --- |
| 0.1% changed: 20 times as fast as the best peer | Shown only against rclone, once: 23 times to a directory, and 25 from one. Not measured within a cluster. |
| 40 million keys in 90 s | Not measured. Linear extrapolation from 2 million gives 28 to 53 s. |
| small objects: half the best peer's CPU time | Met on all four routes: 0.23 to 0.26. |
| large objects: at least the peers' rate | Met from a directory: 1.12. Missed within a cluster (0.81), between clusters (0.80) and to a directory (0.78). On the last two, the client uses twice the CPU time of the fastest peer. |
| 512 MiB, flat from 2 to 20 million keys | Met at 2 million: at most 256 MiB. No larger bucket was measured on a cluster. |
| 200 jobs, all exact | 153 in one run, before the [fix of watches](watch-failover.md). After it, on c853232, 200 in each of three runs on 100,000 objects: the slowest took 17.1, 9.1 and 10.2 s, and every write was acknowledged. |

### Release 0.4.0

The same machine type, with 46408de5. Peers were stopped after 60 s. A cell is wall seconds / CPU seconds / peak MiB.

| 2 million objects | shardwalk | rclone | s5cmd | mc |
| --- | --- | --- | --- | --- |
| 0.1% within a cluster | 1.27/2.20/201, 1.32/2.34/209, 1.61/2.57/197 | stopped/120/2,939 | stopped/168/387 | stopped/74/48 |
| 0.1% to a directory | 2.17/7.39/148 | 57.12/105.23/1,493 | stopped/159/4,280 | stopped/61/43 |
| equal sides without state: within a cluster; to a directory | 1.71/2.69/204; 20.79/78.28/169 | | | |
| 20,000 small objects to a directory, a full copy | 3.26/4.70/94 | 3.77/12.88/114 | 16.09/56.68/138 | 45.10/37.02/60 |

The run reached its timeout of 11 minutes before the route from a directory. A later one, with a9033131, waited for the host for under 0.1% of its time. Its cells are wall seconds / CPU seconds.

| full copy | shardwalk | rclone | s5cmd | mc |
| --- | --- | --- | --- | --- |
| 4 GiB between clusters | 3.33/3.03, 3.16/3.14, 3.52/3.66 | 4.27/12.99, 4.74/14.16, 4.82/14.40 | | 4.43/8.27, 4.60/8.57, 5.04/9.14 |
| from a directory | 2.89/6.72, 2.75/6.78, 3.10/6.99 | 5.78/20.78, 5.77/20.82, 5.71/20.29 | | 3.44/6.60, 3.67/7.05, 3.62/7.05 |
| within a cluster | 3.28/0.30, 3.21/0.29, 3.13/0.28 | 2.99/0.10, 3.30/0.10, 3.04/0.11 | 2.77/0.06, 2.89/0.06, 3.29/0.09 | |
| to a directory | 1.40/3.71, 1.37/3.83, 1.46/3.89 | 1.73/3.47, 1.64/3.27, 1.66/3.45 | 1.39/4.32, 1.25/4.02, 1.30/3.91 | |
| the same without checksums | 2.24/8.45, 2.80/9.79, 2.54/8.92 | 1.82/3.70, 1.79/3.76, 1.73/3.65 | | |
| 20,000 small objects within a cluster | 3.25/3.58 | 7.16/23.92 | 12.70/45.01 | 10.61/14.41 |
| the same to a directory | 1.49/3.26 | 3.55/12.29 | 13.15/47.02 | 12.28/19.92 |

The mutex and the equal shares took a download from 1.8 times rclone's CPU time to 1.1 times. The target for large objects is met between clusters (1.38) and from a directory (1.25).
It is missed within a cluster (0.90), where the ranges overlap and the nodes use 7% more CPU time, and to a directory (0.93; 0.70 of rclone by MD5). An object that `sync` has uploaded in parts has no checksum, so its download takes that slower path.

## Not shown

200 jobs at once were first run on a machine with a load average of 70 to 260 on 32 cores. In four runs on 100,000 objects, 0 to 81 of them were exact, and `ls` named a gap of the change feed; the writes' p99 was up to 9.5 s. Ten jobs were all exact.
The cause was not traced. The guess is that stalled writes catch up in bursts above the rate at which a feed suspends a prefix.
