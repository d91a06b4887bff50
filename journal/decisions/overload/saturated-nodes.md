# Moves, walks and the feed on saturated nodes

## Problem

After [the changes to listings](overload-listings.md), a move beside 900 writes a second did not end, one key's walks took the pages of another, and pages beside an import or a burst stayed near 0.3.

All figures are from 16 nodes with 2 disks each on 3 cores, with 48 listers and every page checked. No run had a violation. Each figure is one run.

| rig | machine | capacity, PUTs a second |
| --- | --- | --- |
| idle | 32 AMD EPYC cores, six clusters at once, 2 cores for each client | 3,700 to 4,100 |
| busy | 32 Xeon cores, 24 of them overloaded by other work; 1 core for the client | 1,000 to 3,100, changing within a run |

## What pages wait for

Beside an import, a page in mid-pass still takes 5 to 9 ms. A barrier takes 400 to 630 ms, of which a round of the feed is 125 to 360 ms, and two thirds of the barriers need a second call for unstable keys.

Three processes are the bottleneck: the relay, the feed server and its standby. Each gets at most 8 to 9% of the cores from the kernel, and the others use 5 to 6%.
A write waits for 12 of 16 disks and the limiter follows the median delay, so nothing slows down for those three. They fall seconds behind, become suspect, and their disks count as absent.

On the feed server, the feed is about 45% of the CPU time, its disks 11% and its gateway 20%. When a barrier times out, blocks are walked again. The digests of lagging disks differ, so every disk sends its records: 2 to 7 million in 10 s, for a bucket of 30,000 to 60,000 keys.

## A move

8 nodes are added to a bucket of 60,000 keys.

| cause | evidence | change | effect by itself |
| --- | --- | --- | --- |
| The scan had a fixed share of time, while writes added keys ahead of it. | The copy slowed from 1% a second to 1% in 4 s. | Each pass may scan, without yielding, as much as its changes have cost. | Idle rig, 900 writes a second: the switch came after 49 s instead of 186 s. |
| After one late heartbeat, a disk attempted every prepare that its peers had listed, at a paced step and 16 reads each. Nearly all were writes in flight. | A disk was healing for 30 s and more, with up to 25,000 reads of payloads in 10 s. | It lists them again each second. | 5 attempts instead of 40 in a simulation. On the idle rig the switch came after 53 s against 49 s: no gain shown. |
| A pause of 8 ms ends tens of milliseconds late on the busiest node, and the debt could not become negative. | By reading, after one node's verification had lasted 90 s longer than the others. | A late start is credited. | A share of 0.18 instead of 0.08 in a test, where 0.2 is due. That node is still the last: its steps take about 2.6 times as long. |
| Without redundancy, the lowest share of a repair was 1.2 steps. | On a machine that other programs saturated, such a rebuild took 100 to over 180 s, and 20 to 38 s at the former fixed rate. | Each lost disk multiplies the share, up to 4.8. | Four times the steps in a test. Not timed. |
| The reads and commits of expiry counted as those of clients. | It paced itself on a cluster without any. | The requests carry `IsBackground`. | `TestExpiryYieldsOnlyToClients`. Not timed. |

Pages stall at the switch because the new sets have no feed, no range digests and no sync cursors. All blocks are walked with scans of every disk, beside 14 to 21 comparisons of all records where 6 are needed.
Wrong guess: that the switch itself waits for healing disks. Letting it ignore them gained nothing (64 s), and was dropped.

## Walks of another key

The limit of listings counted a page for 1 ms, so a flood kept 16 walks running on each node. A walk now takes 16 divided by that limit of the slots.
16 listers of one key ran beside 320 of another with `--force-walk`, on the busy rig:

| | pages a second, alone | beside the flood | their p99, ms | the flood's pages a second |
| --- | --- | --- | --- | --- |
| before | 1,523 | 116 and 188 | 1,144 and 1,006 | 705 |
| now | 1,838 | 862 and 1,024 | 123 and 113 | 465 |

The models of [V1](../../bugs/overload/V1.md) still fail: their listings are slow without a walk, and a gateway cannot tell them from pages that wait for a barrier. C1, stress-6 and stress-7 are unchanged.

## An import or a burst

The feed suspended an unused bucket only above 4,000 writes a second, which slow nodes never reach. It now also does so while a round takes longer than the hedge delay of a barrier, and another bucket is in use.
On the busy rig, in six imports each, pages had 706 to 914 a second against 152 to 679, and the import 570 to 1,838 against 736 to 1,574.

These lost. With only the discarding of unstable entries, the code had 0.15 to 0.25 beside an import, and 0.05 and 0.18 during a burst.

| option | idle rig | why not |
| --- | --- | --- |
| a lowest limit of 8 | import 0.34; a move kept 0.6 and was the only one of six to reach its clean-up in 200 s | The steady writer lost up to 59% of its writes. |
| 2 or 4 slots for a flow with a standing queue | import 0.11 to 0.43; burst 0.15 | Once the steady writer has a queue, it is limited too. The import was refused up to 2,900 times. |
| slots in proportion to the admitted fraction of a flow | burst 0.06, 0.06, 0.13 | The 5,400 refusals a second remain, and take a quarter of the cores by the earlier estimate of 150 µs each. |
| two relays | import 0.16, 0.17 | no gain |
| pings every 250 ms instead of 50; they are about 30% of the socket writes | import 0.24, 0.27 | within the noise |
| discarding unstable entries from before a gap, instead of reading them | import 0.15 to 0.25, against 0.11 and 0.39 | One run had swept 13,000 entries, but most sweep about 1,000, of which few are that old. |
| no hedge of a barrier to a third node, which covers nothing | busy rig, churn: 875 pages a second against 852 | no gain |

## Results

[The performance page](../../../docs/reference/performance.md#overload) has the table and its method. Its waves start cold, and its baselines differ, so it is not comparable with the earlier entries.

- **The move** on 3 cores switched after 53 and 56 s, and dropped its parents after 214 and 241 s. The second run ended after 425 s; the first was stopped at 330 s, with one disk left to clean up.
  On the busy rig, at 450 writes a second, one move dropped its parents after 189 s, and another still had one after 425 s, while writes were being refused.
- **The catch-up** of `P` nodes now has four times the share. That probably costs pages on 3 cores (0.28), and was not measured by itself.
- **30 minutes of churn** ran on the busy rig, at 631 writes a second, 0.4 of the capacity at its start. Pages fell to 0.21 of the first quarter, and 80% of the writes were acknowledged.
  Peak memory was flat (1.02). Disk use stayed at 1.2 to 1.3 GiB from minute 5 to 20. It then grew to 2.1 GiB, while up to 577 writes a second failed. That run has no figures by file type; the next section reproduces such a growth.

## Disk use while most writes fail

One run on e4fd09da, on the busy rig with default settings: `bench load --objects 30000`, then `bench wave --listers 48 --writes-per-second 4000 --duration 540s`.
About 580 writes a second were acknowledged, and the checker reported no violation. `bench` was killed about 50 s into its final deletes. Sizes are in MiB, summed over the 32 disks.

| time | live objects | payload logs | index tables | journals | healthy disks |
| --- | --- | --- | --- | --- | --- |
| start of the wave | 58,000 | 278 | 68 | 288 | 32 |
| 3 minutes, the last purge | 92,000 | 553 | 169 | 293 | 31 |
| 9 minutes, the end of the writes | 157,000 | 1,061 | 377 | 2,137 | 19 |
| `bench` is killed | not counted | 1,063 | 388 | 2,485 | 19 |
| 2 minutes later, the next purge | not counted | 962 | 406 | 1,361 | 32 |
| 3 more minutes, half of them with 200 writes a second | not counted | 996 | 271 | 1,361 | 24, beside another cluster on the same cores |

No leak was found, and no code was changed. The growth has two causes:

- **Live objects.** The writer of `bench` does not retry a failed DELETE, so its key stays until the run ends. The payload logs had 4.9 to 6.9 KiB for each live object, which is within their garbage limit.
  The `churn` scenario therefore has a constant live set only while its writes succeed.
- **Change logs.** After 3 minutes the coordinators of both sets fell behind the change logs. They finished no purge for 10 minutes, and the logs were not trimmed. The largest journal reached 91 MiB; its limit is 128 MiB, or 1/32 of a small drive.
  A journal then shrinks only to twice the checkpoint distance, 37 to 48 MiB, and recycles those segments. That is the 1,361 MiB.

Tombstones also waited for the purge, and have no limit of their own: the index tables lost 177 MiB from their peak of 448 once purges ran. Orphans were negligible (about 2,200 aborted writes), as were the listing caches (at most 21 MiB).

**The stalled coordinators cost more than space.** A disk that has missed a heartbeat stays `healing` until its coordinator has read all logs. So `status` showed 9 of 16 nodes ready, and `MAY LOSE` 0 for both sets, although 15 of 16 disks voted and the other one was only slow.
Node 0, a coordinator, was at its memory limit and did not answer `status` within 3 s. In a CPU profile of it, reading changes from journal segments took 47%.
By reading, and not confirmed: a session stores its cursors only after `tail.follow` has reached the heads, so each session that a late heartbeat ends loses its progress. Storing cursors within `follow` is the first change to try.

Flat disk use for 30 minutes at the default purge interval has still not been shown: it needs a run in which the writes succeed.

## What stands in the way

- **The baseline saturates the 3 cores,** and writes take over half of them. Pages at 0.8 would leave an import about 5% of the capacity, at which its requests time out in the queue.
- **One node serves the whole feed of a group, beside its ordinary work.** Dividing the feed by key range would remove that bottleneck. That is a new protocol.
- **The end of a handoff needs one round of reports in which every disk is healthy.** That guards the deletion of the parent, so it was not relaxed. While clients are refused and nodes lag by seconds, such a round can take minutes to occur.
- **Churn.** Wrong guess: that purges cause its dips. A run without any dipped too. The feed server's costs grow with its log: garbage collection from 3 to 10% of its time, and new entries from 5 to 8%.
