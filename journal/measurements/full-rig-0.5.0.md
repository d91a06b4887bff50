# The speed work and the outage fixes of 0.5.0 on the full rig

## The questions

0.4.0 broke the promise of availability in three ways that only 48 machines with 40 million objects showed, and its wave took 1.54 times the ceiling's.
One machine has neither that many records on a disk, nor three groups with their own cores, nor the clients' [idle cores](idle-client-cores.md). So:

1. Where does the proxied wave's time go now, and what do pages with markers reach?
2. Does `MAY LOSE` stay at the parity during an import?
3. Does the wave go on while a rack is silent, and is the cause that we inferred the right one?
4. How soon is the cluster back after all nodes lose power during an import?
5. When does an emptied node vote?
6. Is every write acknowledged beside 200 real jobs, and if not, why?

## Method

Commit 0d7368b1 with default settings and plain HTTP. 48 servers and 12 clients with 4 cores; 22 more clients joined for the jobs. 40 million objects of about 64 B.
11 clients ran 200 listers through their proxies and 3,000 writes a second, and the twelfth ran `verify` and a `status` every 2 s. The cluster ran for 52 minutes.

The hosts were much quieter than in the last test of the released 0.4.0, which is the column "0.4.0" below and is not [the earlier one](full-rig-0.4.0.md): in the first wave they took 0.5% of the clients' time and 3% of the servers', against 8% and 17%. **So only the alternating runs compare two builds.**
"Before" is the client and proxy of b0a7c5f1, on the same new servers. Every other row is one run, and precedes the last fixes of the release.

No wave had a violation, in 53 million pages. Neither had `verify`, in 164,000 operations beside the silent rack and the power loss. The check of the jobs was set up wrongly; see there.

## 1. Where the wave's time goes

The wave began 12 s after the import, with cold caches.

| | wave | its ceiling |
| --- | --- | --- |
| **median pass; slowest** | **94 s; 102 s** | 70 s; 99 s |
| **limit** | 38 s | 38 s |
| first pages: half, 90%, last of the clients | 0.6, 0.7, 0.7 s | 0.02 s after their starts |
| finished: half, 90%, last | 94, 102, 102 s | 70, 94, 99 s |
| the first client | 70 s | 54 s |
| long tail | 0 s | 5 s |
| a page: median, p99, slowest | 1.7, 7.7, 549 ms | 1.5, 6.9, 57 ms |
| writes: acknowledged; p99 | all; 158 ms | |
| CPU time for a page: lister; proxy | 0.227; 0.146 ms | 0.207 ms |
| clients: computing; kernel, mostly sockets | 49%; 32% | 46%; 46% |
| clients: taken by the host; idle | 0.5%; 19% | 1%; 7% |
| servers: computing; kernel | 18%; 19% | |
| servers: waiting for disks; taken by the host; idle | 11%; 3%; 49% | |

The limit is the lister's own 0.207 ms for a page, for 728,000 pages on 4 cores, with a server that costs nothing. The percentages are shares of the cores, until 90% of the clients had finished.
The last clients were slower machines: a page cost them 0.41 ms, and the first one 0.31 ms.

| pages a second | before | after | median of the clients' ratios | proxy's CPU time for a page |
| --- | --- | --- | --- | --- |
| whole cold passes: median | 108 s | 94 s | 1.19 | 0.222, 0.146 ms |
| 20 s | 73,300 | 82,300 | 1.13 | 0.200, 0.155 ms |
| 20 s | 75,600 | 82,200 | 1.08 | 0.202, 0.155 ms |
| 20 s | 80,400 | 86,900 | 1.09 | 0.190, 0.150 ms |

Write p99 was 54 to 66 ms in the short waves after the change, and 52 to 58 ms before it.

**The wave takes 1.33 times the ceiling's median pass, and 2.5 times the limit, so both targets are missed.** The median of the clients' own ratios to the ceiling is 1.23. Of a page's 0.51 ms of core time in the median pass:

| part | ms | what stands in the way |
| --- | --- | --- |
| the lister and its writes | 0.24 | It is the limit. |
| the proxy | 0.16 | Half is the kernel's send, wakeups and the shared rendering, and the rest of the profile is flat ([page loop](../decisions/listing/page-loop.md)). |
| idle | 0.10 | The kernel [leaves cores idle](idle-client-cores.md) while threads queue. Pages hardly waited for blocks. |
| the tunnel and other processes | 0.02 | |

### Markers

| 15 s | pages a second | median page | clients idle |
| --- | --- | --- | --- |
| V1 | 7,950 | 23 ms | 46 to 58% |
| `start-after` | 8,520 | 21 ms | 61 to 77% |
| `start-after`: before, after | 9,340, 10,500 | 20, 18 ms | |
| the same, while the host took 32% and 62% of one feed server | 8,480, 4,710 | 19, 23 ms | |
| `start-after` for 25 s, while it took 65% | 2,260 | 47 ms | |
| on one client: one lister and no writes; 18 listers and no writes | | 8.8; 16.5 ms | |

Write p99 was 56 ms beside V1, and 51 to 207 ms beside `start-after`.

**The target of 20,200 is missed by far.** The [direct barrier](../decisions/listing/direct-barrier.md) gained 1.12 in the one undisturbed pair.

- Two round trips take 8.8 ms when nothing else runs. The target needs 9.9 ms for the whole page, of which the V1 lister and the proxy compute for 2.4.
- Load doubles that. The feed servers were only 18 to 37% idle, and one of them sets the pace of every page.
- The standby did not relieve the slow feed server. Our guess is that it declined, as it does for a block with over 64 changes since its walk. We did not count that.

## 2. The import

It took 760 s, at 52,600 PUT/s with 11,264 in flight. 0.46% of the attempts were repeated.

| | 0.4.0 | now |
| --- | --- | --- |
| lowest `MAY LOSE` | 0 | 2, in 112 of 380 samples; 3 in 264 |
| nodes that were not ready | 10 | up to 5 at a time, which lacked up to 1.1 million shards |
| back at 4 after the load | | 16 sets after 94 s, under the wave; all after 198 s |

**The 60 s are missed.** The last node needed that long to rebuild what it had missed. In 6 samples `status` also counted a node as unreachable; the one that we looked at was running, and 90% busy.
Purges kept up: none was overdue. The largest node had 2.7 GiB.

## 3. A silent rack

Four adjacent nodes of each group were cut off for 45 s, in a cold wave. They included all three feed servers and one standby.

| | 0.4.0 | now | required |
| --- | --- | --- | --- |
| pages, over the rate before | 0.13 | 0.96; 0.91 in the worst 2 s | 0.7 |
| slowest page | 10 s | 0.58 s | 2 s |

99.91% of the writes were acknowledged. Nearly all others had been sent to a silent node, and timed out. All disks were healthy within 13 s after the links returned.
The stall is gone with the fixes of failover-1 to failover-5. We did not run 0.4.0 again, so that does not show which of them had caused it.

## 4. Power loss of all nodes

It came after 60 s of a second import of 52,000 PUT/s, under a cold wave. The cut took 3 s, and the nodes were then started within 1.6 s.

Pages returned 7 to 10 s after those starts, against 113 s. The slowest took 12.7 s, and all 200 passes were complete. That is only just within the 10 s that are required.
For about 25 s, `status` showed a `MAY LOSE` down to -12, because a disk counts as `healing` until it has been compared. Two nodes that had been behind in the import needed minutes more.

Beside that import, pages ran at 0.38 of their rate afterwards. The import's clients shared the listers' cores, and the caches were cold, so that is no clean measure of the promised 0.8.

## 5. An emptied node

It copied 14.4 million records, and **voted after 74 s**, against about 6 minutes. The wave ran during the first 65 s, at 0.94 of its rate. [The change](../decisions/growth/bulk-catch-up.md).
Its shards were still missing then. On 16 servers, such a node rebuilt about 15,000 a second under the wave, which would take 16 minutes here.

## 6. 204 jobs: 5.4% of the writes failed

34 clients ran 6 exact `ls` each. They took 102 to 142 s, and 233 s on one slow machine. [K32](../bugs/overload/K32.md) has the cause of the failures.

A second bucket did not fit on the volumes, so we passed the listed bucket as `--mirror` too. **That was a mistake:** the script then compares each manifest with a bucket that still changes, and reported most jobs as wrong.

- The wrong differences that it printed were renamed keys of one client, which we take to be the slow one that was still renaming. It prints only one key for each of three jobs on a client.
- One job matched no instant of its own renames. Two keys of that client had remained after failed writes, and the comparison hides such a key. That explains it, but we did not prove it.

So this run neither shows nor refutes that the jobs were exact. The script now refuses that flag.
