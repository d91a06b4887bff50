# A wave beside a bulk import

## The problem

On 0.2.0, an import of 350 PUTs in flight for each node took a cold proxied wave in another bucket from 160,000 pages a second to under 400, on 48 machines.
One cause is the change feed: its holder takes in each write of its group 16 times, under one mutex, and every walk and cached page waits for its report of quorum. The other is that scans queue behind the PUTs.

## Suspending a range of the feed

| option | result |
| --- | --- |
| Follow only the ranges in use | Not built. A range must be followed before its walk begins, which adds a round trip to every holder for each cold block. |
| Follow only the listed buckets | Not built. It needs the same round trip once, and does nothing for an import under a new prefix. |
| Follow everything, and suspend what is too busy | Chosen. Reports and positions stay as they are, and a quiet cluster never suspends. |

The holder samples the reported keys, also those of a poll that overflows. It suspends a whole bucket that has no queries, or else the common prefix of the bucket's two quartiles.
The lower limit of 4,000 writes a second is above the main job's 3,000, because a cold wave may not have queried its bucket yet. Neither limit is tuned.

Two details keep it exact. A reply counts only under the filter of its call, because overlapping polls skip each other's changes by count.
And a suspension discards the range's unstable entries: a late report could complete the quorum of an old version, and a patch would then lower a key.

**16 local nodes on 8 cores** of an otherwise idle AMD EPYC machine: tmpfs, 300,000 objects, 32 listers, 10 s, an import into another bucket under the same key. Alternating runs, without a violation:

| | 1544e51 | with suspension |
| --- | --- | --- |
| pages a second, alone | 8,195, 8,872, 8,355 | 9,289, 8,038, 9,864 |
| beside the import | 23, 10, 3 | 1,892, 2,696, 1,764 |
| first page p99 beside it, s | 5.9, 2.1, 8.0 | 4.1, 1.5, 2.3 |
| PUTs a second, alone | 12,753, 14,880, 15,862 | 14,399, 14,934, 15,506 |
| beside the wave | 8,267, 9,727, 10,454 | 12,136, 12,329, 11,215 |

**One group of 16 servers and 8 clients,** VMs with 4 cores and tunnelled traffic: TLS, 3 million objects, 200 listers, 1,000 writes a second, 12 s. Alone, the wave had 76,705 pages a second on 0.2.0 and 80,042 with suspension.

| beside the import | pages a second | slowest page, s | PUTs a second | p99 of the wave's writes, s |
| --- | --- | --- | --- | --- |
| 0.2.0, one run | 30,507 | 3.2 | 25,931 | 1.6 |
| b0eab65 | 36,394, 42,144, 39,598 | 1.9, 1.6, 1.8 | 27,120, 27,082, 23,075 | 1.12, 0.46, 1.57 |
| with suspension | 39,896, 47,501, 38,589 | 0.88, 0.82, 0.97 | 31,155, 28,304, 23,090 | 0.47, 0.45, 0.78 |
| and 160 PUTs at the disks for each node | 45,100, 44,629, 43,778 | 0.81, 1.01, 0.98 | 24,823, 24,694, 23,945 | 0.56, 0.52, 0.57 |

An earlier run with suspension had 38,269 pages a second and a slowest page of 1.5 s. On 0.2.0, 1,100 of 1,278 revalidations were not covered, and in that run 70 of 925.

Wrong guess: that one group would collapse like the full rig, since its feed has the same load. It only fell to 0.4, so it cannot stand in for that rig.

## A fixed limit on writes

Single runs on the VMs, all with suspension. The limit applied to small PUTs whose body had arrived, so that a slow client holds no slot.

| PUTs at the disks, for each node | pages a second | PUTs a second beside the wave | mean wait for a core, median and highest node, ms |
| --- | --- | --- | --- |
| 512 | 38,269 | 29,542 | 1.7, 6.3 |
| 128 | 47,731 | 21,829 | 0.8, 2.8 |
| 64 | 49,953 | 19,399 | 0.4, 1.0 |
| 32 | 48,211 | 14,277 | 0.3, 1.0 |

On separate machines, a low limit halves the import and gains the wave a quarter. So no fixed value suits both them and a saturated machine.

The import's rate before each wave is not comparable between these runs: it was measured 16 s after a restart, on growing data. On newly formatted clusters,
400,000 objects loaded at 37,301, 35,435 and 35,239 PUTs a second on 0.2.0, and at 36,324, 35,607 and 35,717 on 1544e51.

## A limit that follows the cores' queues

| signal | result |
| --- | --- |
| The gateway's own wait for a core | Not built. A slow node would get the lowest limit, and hold up every client that uses the nodes in turn. |
| The latency of writes | Not built. It cannot tell a queue from a slow drive. |
| The throttle between access keys, with listings as another key | Not built. It keeps 800 requests a second for each node, about all that the local nodes can do, and a third of what a VM can. |
| The median wait for a core in the gateway's group | Chosen. It applies only while one of those nodes serves listings, so an import alone is not limited. |

The local nodes waited about 10 ms under the import alone. Single runs, beside the import:

| target | pages a second | PUTs a second |
| --- | --- | --- |
| 1 ms | 4,618 | 8,462 |
| 2 ms (chosen) | 6,469, 6,287 | 7,696, 10,944 |
| 4 ms | 4,355, 5,270 | 10,257, 11,500 |
| 8 ms | 3,487 | 11,256 |

Then three alternating runs of each, without a violation. The VMs were a new cluster of the same shape, with 2 million objects and 63,305 pages a second alone.

| rig | beside the import | suspension only | with the limit |
| --- | --- | --- | --- |
| local | pages a second | 1,521, 1,093, 1,506 | 5,873, 5,370, 6,063 |
| | relative to the wave alone | 0.20, 0.12, 0.23 | 0.60, 0.69, 0.74 |
| | slowest page, s | 2.9, 3.3, 3.1 | 0.8, 1.3, 1.0 |
| | the import, relative to its rate alone | 0.63, 0.75, 0.78 | 0.67, 0.68, 0.68 |
| VMs | pages a second | 29,898, 30,875, 36,981 | 33,866, 37,762, 39,579 |
| | slowest page, s | 0.7, 2.1, 1.3 | 1.7, 1.2, 1.4 |
| | PUTs a second | 33,770, 27,395, 24,356 | 22,250, 19,427, 20,505 |
| | p99 of the wave's writes, under the import's key, s | 0.3, 1.1, 0.8 | 1.1, 1.4, 1.0 |
| VMs, importing to the nodes in turn | pages a second | 22,045, 27,696, 26,163 | 25,603, 27,356, 27,641 |
| | PUTs a second | 18,447, 17,349, 18,287 | 17,840, 16,617, 15,697 |
| | refused PUTs | 4,947, 4,397, 3,072 | 0, 1,526, 0 |

So the limit quadruples the wave on saturated nodes. On the VMs it gains the wave 7% to 22%, and costs the import 16% to 34%. A load alone, and a direct wave under 3,000 writes a second on 16 local nodes, were unchanged.

## Not done

- The full rig, an import into the listed bucket or under another key, and bursts were not measured.
- The limit covers PUTs of up to 256 KiB, and no deletes, copies, parts or maintenance. Listings through a node without disks do not start it.
- It is one more limiter. It should replace the throttle between access keys and that one's polling of peers.
- A walk still waits for a report of quorum.

[admission](../overload/admission.md) has since replaced this limit, and [feed-under-load](feed-under-load.md) the wait for the holder.
