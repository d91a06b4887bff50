# The scheduler of background work

## Problem

Rebuilds, scrubs and moves had fixed rates, and catch-ups and comparisons of all records had none. A fixed rate is too low for an idle cluster (22 MiB/s for a node) and too high for a saturated one.

## Design

Each class has a debt of step time, which its share pays off. One level scales all shares, and follows the queue delay. [The manual](../../../docs/design/healing.md#background-work-i27) has the values.
The three byte limits stay as settings that are off, because no latency shows a metered link or a volume's burst credits.

| option | result |
| --- | --- |
| A node looks only at its own clients, and measures with the transport's pings | The new nodes of a move have no clients, and copied at full speed: pages fell to 0 for 10 s. Each sample now polls two peers instead of pinging eight. |
| The limiter's queue delay | Not used. It knows neither drives nor whether the delay hurts any client, and the rebuild of an idle cluster must not yield to itself. |
| Count clients between two samples | The first sample after a pause averaged over the whole pause, and saw none. |
| A lowest share of 0.05 for repairs and 0.1 for moves | At saturation a step mostly waits in queues, so its time overstates its cost. One disk with 40,000 small objects was not rebuilt within 2 minutes. At 0.3 and 0.2, 25,000 objects take 24 s at a lower write rate. |
| Spread a purge evenly, by sleeping after each batch | The sleeps came on top of the batches' time, so a busy disk fell behind. The spread is now a deadline. |

## Causes that pacing did not remove

Counts of calls by method found these.

| symptom | cause | change |
| --- | --- | --- |
| No purge in 150 s of churn | A late heartbeat ends the coordinator's session, and the purge that it interrupted had already used up its floor. Its successor waited for another half interval. | The floor stays due. |
| 30 times the usual scans for 45 s after the switch of a move | A new set has no sync cursors, so its coordinator compares all records. Every session started over, and so did every node that took over for a moment: over 30 comparisons. | A comparison continues across sessions and yields: 18 comparisons, and pages recover after about 20 s. A standby coordinator now also waits for 3 s first. |
| 1,460 exchanges of tables at the switch | Each copied disk informs a quorum of its parent, once. | None. |
| 88,000 reads for 575 rebuilt objects | Most listed payloads were deleted while the rebuild yielded, and each was then searched on all disks. | The rebuild asks its own disk first. |

A wrong guess: the invalid listing blocks after a switch. They cause a few dozen walks. What remains is that any stall of 500 ms times out the feed, after which every lister walks.

## Large objects

The rebuilding node read all `k` shards, and the library decoded every missing block instead of the one required. Other nodes now decode, 4 stripes of each of 16 objects at a time.
On shared cores that moves the work and does not reduce it: each rebuilt byte is still sent 12 times. In a profile, system calls take 31%, copies in the transport and its messages 23%, TLS 13% and decoding 2%.

## Measurements

16 nodes with 2 disks each on tmpfs share 3 cores of an AMD EPYC, with a fourth for the client. Seven such clusters ran at once on 32 cores. "Before" ran once, and "after" twice, with the lowest shares of 0.05 and 0.1
and without the changes to comparisons and deleted payloads.

| case | before | after |
| --- | --- | --- |
| rebuild of 16 MiB objects, MiB/s on the node's disks | 22 | 59 to 60 |
| its limit: reads of 128 KiB that one process sends over TLS on those cores, divided by 12 | 119 | 133 and 156 |
| rebuild of small objects, a second | 12,300 to 14,700 | 16,400 to 17,600 |
| churn at 0.39 of the capacity: purges of 2 sets in 150 s | 0 | 8 |
| its disk use, MiB, every 30 s | 519, 763, 1,137, 1,376, 1,723 | 507, 576, 624, 602, 625; 511, 588, 651, 645, 647 |
| its last page rate over the first | 0.09 | 0.60 and 0.77 |
| pages 10 to 20 s after 4 nodes return, over those before they stopped | 0.003 | 0.26 and 0.60 |

Later runs used 3 cores of a machine whose other cores were busy, once each. With 240 writes a second, pages were at 1.1 during the rebuild of a disk, and at 0.69 to 0.76 during the first 150 s of a move to 8 more nodes.
Churn at 0.39 of the capacity there still fell to 0.08 within 210 s, with purges late but running. Writes and listers together saturate those cores before any background work begins.
With all changes, on that machine under a heavier load, the move ran below 0.3 for most of its second half and did not end within 150 s. Pages in the 40 s after 4 nodes had returned were at 0.71, 0.16, 0.25 and 0.38.
The target of 0.7 is not met for either.
