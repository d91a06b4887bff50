# Review of the listing packages

A model that wrote none of the code read `listing`, `listcache`, `changefeed`, `boundary`, `walk`, `block`, `quorum`, `relay`,
`hedge`, `coalesce`, `token`, `listxml`, `record` and the S3 listing handler, looking for counterexamples. Findings 1 to 5 were reproduced by a
test that failed before the fix; 6 and 7 were found by measurement.

## Wrong answers

**1. A revalidated block could miss an acknowledged write (G4).** The feed's proof intersects three quorums: the write's, the
walk's and the poll's. It needs the polled disks to have been followed since before the *walk*. But each revalidation replaced the
block's position, so the next one also accepted a disk that the holder had begun to follow in between. With 3+1: a write is on disk
0 before the feed starts; the walk reads disks 1 to 3; disk 1 stores the write and is then followed for the first time; a revalidation
finds nothing and moves the position; disk 2 completes the write and is late; disks 0, 1 and 3 report nothing.

A position now keeps the clock of its walk (`WalkClock`) for coverage, and advances only the clock for changes. The cost is one more walk
of a block once more than P disks of a set have had a gap since its walk. The first guess was that only a quorum read that discards
a minority's version forgets too much; the counterexample needs no read, and the same fix covers both.
Test: `TestRevalidationDoesNotAdoptDiskFollowedAfterTheWalk`. 400 random histories of 200 steps do not find it.

**2. After a recovery beyond parity, new passes could be served old blocks (G2, G4).** Stamps survive in other nodes' memory, in files
and in tokens. If a clock had ever run ahead, the recovered home set issued epochs below them, and blocks that listed lost objects and
lacked new ones stayed valid until the clocks caught up. Dropping caches at recovery is not enough: nodes may be down, and a token
brings the high epoch back. Tying a stamp to a feed would stop saved blocks from serving after a restart. A recovery now continues the
set's counters at 2^62 plus the time in nanoseconds, which exceeds any clock's microseconds and an earlier recovery's counters.
It relies on the clock not being behind that of the set's previous recovery. Test: `TestPassAfterRecoveryOfHomeSetIsFresh`.

**3. A parameter that is not UTF-8 made the page ill-formed.** `marker=a/%FF` was echoed as it came. Echoed values now have U+FFFD
in place of such bytes, and such a delimiter, which could cut a character, gets 400. The entries were right for all 98 combinations tried.

## Availability and growth

**4. A holder that outlived a recovery never reported a quorum again.** It remembered boot numbers for ever, and a set without
survivors numbers them from the start. It now forgets them after a round without quorum; each round's replies name them again.

**5. A patched block never split.** A bucket that was listed while it was loaded stayed one block: 724 of 724 objects, where the mean
is 18. The memory tier keeps its newest block whatever its size. A refreshed block above 8 times the mean is now cut to the mean.

**6. Many small buckets exceeded the cache limits.** 3,000 buckets of 8 keys took 6.6 MiB on a node that counted 3.9 MiB, because each
file takes a page; a cache of only such blocks would take about ten times its limit. Files now count whole pages, and entries their index items.

**7. 1,000 directory listers on one gateway collapsed it.** Each of the 512 admitted requests held a 320 KiB page buffer while it
waited (140 MiB of a 277 MiB heap), which put the process at its memory limit and about 60% of its CPU into garbage collection. A page now takes
the buffer at its first object. Also, the second block of a delimiter page was fetched whole for each request; it is now copied at the third.

`bench wave --api directories --listers 1000 --writes-per-second 200 --duration 8s --cold` against one node of the default `dev`
cluster, 300,000 objects on tmpfs, nodes and client on 4 shared cores, alternating runs:

| version | pages/s | p99 (s) | 503s |
| --- | --- | --- | --- |
| before | 71, 91, 443 | 15.8, 12.5, 7.3 | 1,071, 948, 363 |
| late buffer | 2,331, 1,106, 3,900 | 3.5, 5.1, 2.3 | 194, 188, 249 |
| and block copies | 3,599, 3,440, 3,527 | 2.9, 3.0, 2.7 | 190, 263, 240 |

The gateway peaked at 402 to 464 MiB in these runs. Before the changes, and without restarts between runs, it peaked at 469 MiB (V2), 493 MiB
(V1), 501 MiB (forced walks) and 581 MiB (directories), with a soft limit of 480 MiB. No run had a violation.

## Not changed

- 1,000 simultaneous first pages of different small buckets on one gateway exceed its 16 running and 256 queued walks: 3,986 of
  12,000 passes got 503 `SlowDown` from a client that does not retry.
- By reading only: a holder's 100,000 entries take about 130 MB, not 30 MB, with keys of 1,024 bytes. Readahead walks and the walks
  that a page waits for share one FIFO queue at the owner.

## Suspicions that did not hold

Skip-scans with lagging disks, short pages, overlapping blocks and the hop loop, stale bucket records, eviction from the feed, purged
markers, and a relayed commit that is repeated directly. The first is now tested against a sorted map with a disk that misses each write.

## Mutation check

`changefeed`, `walk`, `hedge`, `boundary` and `relay` now have tests of their own. Of 39 mutations that each remove one rule, 34 failed
the first version of the tests, and four more fail now. The last removes the holder's comparison of boot ids, which its comparison of boot
numbers makes redundant.
