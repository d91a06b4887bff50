# `shardwalk sync`

## Problem

The nightly jobs are syncs, and stock clients spend 25 to 88 ms on a page. By extrapolation, tuned rclone needs 50 minutes for 0.1% of changes in 40 million keys.
They also miss overwrites of the same size, and a pass that is no snapshot lets them delete a renamed object. [The manual](../docs/sync.md) has the promises. Only the chosen option of each table was built, unless it has figures.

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

An object that vanishes before its copy protects the destination's objects of its size, [unless their content differs](sync-deferred-deletes.md). A 404 or 412 alone does not prove that it has: a store that normalizes `a//b` gives the same answers for an object that exists.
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

## What the tests found

- MinIO's CopyObject drops `Expires`. On a store without the block API, a copy on the server now sends the headers itself.
- The way back from a second site has no state, so it missed a change of headers alone. The procedure has `--compare-headers`.

By reading: on a slow link, 64 transfers all exceeded the timeout together, for ever. A timeout now lowers the concurrency, as `SlowDown` does.

## Not shown

200 jobs at once were run only on a machine with a load average of 70 to 260 on 32 cores. In four runs on 100,000 objects, 0 to 81 of them were exact, and `ls` named a gap of the change feed; the writes' p99 was up to 9.5 s. Ten jobs were all exact.
The cause was not traced. The guess is that stalled writes catch up in bursts above the rate at which a feed suspends a prefix.
