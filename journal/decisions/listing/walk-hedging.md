# Scanning Q disks with hedging, or all N

Problem: one disk that is 10 times slower must not slow a merge, and scans are the largest cost of a walk.

The walker asks the Q least penalized disks of each set, with one call for each node, and learns which disks are slow from the service times in the replies. A penalized disk is probed in a call that nobody waits for. `listing.scan_all_disks` asks all N and takes the first Q.

## The first version hedged itself into overload

It asked all remaining disks once a call took twice the median, penalized a disk after one late answer, and repeated unanswered scans after a fixed 400 ms. On a saturated machine every call is sometimes late. A forced fresh page needs 19,400 records:

| 200 listers, forced walks | records a page: healthy, slow disk in one set, in every set | pages a second | p99 (ms) |
| --- | --- | --- | --- |
| first version | 27,634, 38,030, 46,591 | 526, 649, 558 | 1,637, 1,167, 2,319 |
| now | about 21,000 in all three | 887, 1,067, 1,008 | 739, 427, 501 |

The changes were made together, and not timed singly: one spare disk for each missing answer; a threshold of three times the median; no effect from a single late answer; and the last resort waits three times the recent mean. One run each; the healthy run was the first after a restart, which is always the slowest.

## Q against N

| 20 listers, forced walks, idle machine, one run | Q with hedging | all N |
| --- | --- | --- |
| records a page | 19,800 | 25,900 |
| healthy: pages a second, p99 | 756, 55 ms | 741, 69 ms |
| slow disk in one set | 779, 55 ms | 793, 61 ms |
| slow disk in every set | 510, 189 ms | 614, 104 ms |

With 8 listers on a busy machine, three alternating runs: 264, 332 and 330 pages a second against 321, 367 and 341; p99 64, 47 and 49 ms against 69, 56 and 56; write p99 91, 80 and 88 ms against 126, 116 and 110.

Scanning all N is level or slightly faster for small fresh pages, whose cost is mostly seeks and calls, and it is better while 24 disks have just turned slow: in those 4 s runs each of 48 walkers is still learning them. Hedging stays the default because the main job's walks are blocks, whose cost is records, and because it leaves more for the writes. Sharing what one walker has learned with the others would close the gap, and was not built.

## Digests

A cold pass of one lister without writers is almost only walks. In its profile the disks' scans were 42%, encrypting, sending and receiving their replies about 30%, and the merges 6%. Eleven of a set's twelve replies are normally the same bytes as the twelfth. Now one disk sends its run and the others its XXH3-128. The walker starts its selection at its own disk, so normally no run crosses the network. A digest that matches no run is discarded and the disk is asked again, which takes a second round trip and a second scan.

2 million objects, three alternating rounds. The host was about four times slower in the first round.

| | all runs | digests |
| --- | --- | --- |
| one lister, no writers: server CPU (ms a page) | 19.3, 8.04, 7.22 | 19.0, 4.91, 4.86 |
| one lister, no writers: pages a second | 593, 1,845, 2,020 | 685, 2,300, 2,295 |
| one lister, 3,000 writes a second: pages a second | 266, 1,368, 1,520 | 344, 1,541, 1,578 |
| the same, bytes between nodes (GB) | 2.91, 2.54, 2.55 | 0.89, 0.55, 0.54 |
| 20 listers, forced walks: pages a second | 308, 1,632, 1,760 | 532, 1,830, 1,979 |

Wrong guess: that 3,000 writes a second would make many digests differ. A pass had 14 to 89 unmatched digests among 61,000, because only the few hot blocks have a write in flight. In the worst case, where every range differs, a walk scans twice. These runs sent any run below 1 KiB in full; that exception was then removed, so that the simulation's small runs take the same path as large ones.

The simulation found a bug in the first version: if the disk that was to send its run hung and no disk was left to ask, a quorum of digests waited until the request timed out. The hedge now asks those disks for their runs when it has no spare.

## A slow disk in every set, again

The 3.4x above no longer reproduces. Nothing was changed for it, and which commit removed it was not isolated. At 3db0e65, 2 million objects, `slow-disk --force-walk`, runs of 4 to 5 s:

| page p99 (ms) | healthy | slow in one set | in every set |
| --- | --- | --- | --- |
| 20 listers, three runs | 59, 51, 52 | 57, 50, 58 | 53, 52, 57 |
| 4 listers | 39 | 42 | 31 |
| 4 listers, no writers | 15 | 25 | 19 |

With 20 listers, write p99 was 0.88 to 1.15 times that of the healthy cluster. The last row is one run and exceeds 1.2x, so the busy cores may still hide some cost.

Shorter delays for hedging a group walk (100 and 150 ms) were considered for the paused node and not tried, because the cause was elsewhere (feed-standby.md).

A group's sets are now merged concurrently, so that their write-backs do not wait for one sync after another. That is meant for real disks, and was not timed by itself.
