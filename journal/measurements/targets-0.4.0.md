# The targets of 0.4.0

| target | measured | entry |
| --- | --- | --- |
| local direct wave, 1.3 times the ceiling | 1.47, 1.18, 1.18: met in the median | below |
| full rig, proxied, 1.15 | **missed:** 1.32 to 1.40 in the median | [full-rig-0.4.0](full-rig-0.4.0.md) |
| wide rig, 1.1 and 2 s | met on 480 machines: 1.05 and 1.21 s | [wave-time-wide-rig](wave-time-wide-rig.md) |
| 200 exact jobs | met: the slowest took 177 s on 40 million keys | [full-rig-0.4.0](full-rig-0.4.0.md) |
| a sync and an audit of 40 million keys in 90 s | met: 83 and 53 s | [hundred-million-keys](hundred-million-keys.md) |
| sync, 20 times the best peer | met: 25 to over 37 times | [sync](../decisions/tools/sync.md) |
| large copies at the best peer's rate | met on two routes; **missed** on two: 0.90 and 0.93, or 0.70 without a stored checksum | [sync](../decisions/tools/sync.md) |
| no page over 10 s in 100 million flat keys | met before and after their deletion; **missed** during it (51 s), and not run again at that size since the fix | [deleted-prefixes](../decisions/listing/deleted-prefixes.md) |
| density: 1.5 times the CPU, twice the write p99 | met for pages and new keys; **missed** for overwrites (2.3) and the p99 (up to 3.7) | [density](../decisions/disks/density.md) |
| overload | goodput met; **most page ratios missed** on 3 cores, and the import and the proxy on 16; flat disk use **not shown** | [saturated-nodes](../decisions/overload/saturated-nodes.md) |
| ListObjectsV2 with versions, 0.9 | met: 0.96 to 1.11 | [version-listing](../decisions/listing/version-listing.md) |

## A plain bucket pays nothing

Commit 134b989b against 0.3.2, in turn, three times each, on an idle machine with 32 cores. 48 nodes with 8 disks on tmpfs, and 1 million objects. The machine became faster from run to run, so compare the pairs.

| | 0.3.2 | 0.4.0 | ratio of the rates |
| --- | --- | --- | --- |
| cold direct wave, slowest pass, s | 9.17, 8.32, 7.47 | 7.13, 7.32, 5.65 | 1.29, 1.14, 1.32 |
| PUT/s | 16,634, 17,690, 19,587 | 17,398, 17,504, 19,769 | 1.05, 0.99, 1.01 |
| DELETE/s | 17,457, 18,661, 21,158 | 18,887, 19,974, 20,228 | 1.08, 1.07, 0.96 |
| GET/s | 21,383, 24,661, 26,627 | 22,259, 23,366, 26,442 | 1.04, 0.95, 0.99 |
| PUT p99, ms | 156, 129, 153 | 187, 219, 169 | |

The rates are within the noise. The p99 of a PUT was higher in all three pairs, at 1,024 requests in flight.

## The release beside SeaweedFS

Commit e4fd09da and SeaweedFS 4.18 ran in turn, three times each, on an idle virtual machine with 32 AMD EPYC cores. [The performance page](../../docs/reference/performance.md#method) has the commands.
Each store was loaded once, and both datasets stayed on tmpfs throughout: 2 million objects at 11,982 PUT/s (23,484 MiB), and the peer's 1 million at 7,119 PUT/s.
The cores waited for the host for 76, 6 and 27 of about 4,600 core-seconds in Shardwalk's runs, and for 10, 1 and 6 of 1,600 in the peer's. No run was discarded, and none had a violation.

Each cell lists runs 1, 2 and 3. The rows are in the order of the steps.

| Shardwalk | slowest pass, s | requests/s | p50, ms | p99, ms | maximum, ms | write p99, ms | server CPU for a request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| warm-up wave | | 21608, 27690, 21920 | 3.79, 3.26, 4.06 | 73.4, 55, 69.2 | 283, 219, 280 | 209, 142, 226 | 0.95, 0.75, 0.87 |
| direct wave | 15.8, 13.9, 13.3 | 25167, 28634, 29927 | 3.33, 3.13, 2.81 | 49.3, 44.6, 44.6 | 254, 177, 172 | 166, 137, 147 | 0.79, 0.72, 0.68 |
| ceiling | 10.8, 11.8, 11.3 | 37121, 33874, 35336 | 3.79, 3.98, 3.67 | 19.7, 25.3, 24.1 | 94.6, 132, 112 | | 0.26, 0.26, 0.25 |
| proxied wave | 18.5, 15.7, 16.6 | 21535, 25494, 24098 | 5.75, 5.05, 5.31 | 52.9, 42.1, 44.6 | 298, 219, 265 | 140, 127, 71.3 | 0.64, 0.53, 0.58 |
| markers: V2 | | 26618, 22102, 27682 | 3.23, 3.98, 3.16 | 55.6, 69.2, 49.3 | 290, 310, 238 | 163, 207, 217 | 0.78, 1, 0.76 |
| markers: V1 | | 4453, 5007, 5865 | 36.6, 34.5, 30.3 | 136, 104, 81.9 | 363, 168, 205 | 158, 99, 113 | 4.87, 4.34, 3.42 |
| markers: `start-after` | | 8410, 7189, 8736 | 20.8, 22.7, 19 | 69.9, 94.2, 82.7 | 157, 216, 189 | 58.4, 94.2, 64.5 | 2.64, 3.46, 2.67 |
| directories | 4.56, 4.93, 4.76 | 26393, 16941, 23817 | 44.2, 55.6, 47.9 | 308, 669, 296 | 837, 1521, 903 | 290, 553, 279 | 0.84, 1.58, 0.98 |
| one lister | 3.83, 4.11, 4.61 | 522, 486, 434 | 1.28, 1.39, 1.59 | 9.55, 9.65, 9.46 | 71.2, 48.1, 66 | 36.6, 33.8, 34.1 | 45.3, 49.5, 55 |
| its ceiling | 1.08, 1.23, 1.15 | 1851, 1624, 1733 | 0.5, 0.5, 0.52 | 0.87, 2.65, 0.91 | 1.37, 4.88, 2.55 | | 0.36, 0.44, 0.37 |
| PUT | | 12221, 14886, 15452 | 56.7, 55, 55.6 | 624, 231, 231 | 847, 443, 375 | | 2.21, 1.77, 1.69 |
| GET | | 21645, 19098, 24668 | 42.5, 46.5, 37.3 | 109, 127, 90.5 | 234, 212, 254 | | 1.16, 1.36, 1.03 |
| HEAD | | 25893, 24488, 27739 | 34.8, 37.3, 32.8 | 92.3, 101, 95.1 | 227, 203, 168 | | 0.97, 1.08, 0.93 |
| DELETE | | 17920, 15980, 17197 | 53.9, 57.3, 54.5 | 133, 164, 149 | 255, 313, 260 | | 1.47, 1.73, 1.59 |
| node failure: healthy | | 26702, 24146, 23634 | 3.23, 3.67, 3.9 | 52.4, 57.8, 55 | 526, 319, 856 | 183, 245, 205 | 0.8, 0.94, 0.96 |
| slowed | | 27634, 27912, 26433 | 3.01, 3.1, 3.39 | 34.8, 47.4, 57.8 | 3372, 1932, 1253 | 1637, 662, 582 | 0.76, 0.79, 0.81 |
| paused | | 27100, 29336, 28766 | 3.2, 3.04, 3.07 | 48.8, 44.6, 46.9 | 6275, 6148, 6169 | 2666, 2462, 2462 | 0.82, 0.75, 0.76 |
| killed | | 26943, 32512, 27315 | 3.46, 2.7, 3.39 | 46.9, 42.1, 52.9 | 295, 326, 439 | 242, 252, 176 | 0.79, 0.67, 0.82 |

| SeaweedFS | requests/s | p99, ms | maximum, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| wave of 10 s | 144, 141, 168 | 1573, 1773, 1424 | 1596, 1782, 1439 | 132, 166, 104 |
| PUT | 7574, 6669, 7992 | 185, 201, 156 | 296, 343, 307 | |
| GET | 26870, 29472, 29503 | 108, 87, 108 | 184, 141, 216 | |
| HEAD | 36990, 44926, 37070 | 94.2, 76.4, 93.2 | 142, 138, 183 | |
| DELETE | 9470, 10227, 9557 | 132, 117, 129 | 142, 133, 143 | |

| failing node | other nodes: page p99 / healthy | their slowest page, ms | their write p99, ms | their errors | all errors | writes not acknowledged, % |
| --- | --- | --- | --- | --- | --- | --- |
| slowed | 0.65, 0.80, 1.02 | 567, 519, 441 | 226, 205, 233 | 0, 0, 0 | 2, 0, 0 | 0.01, 0, 0 |
| paused | 0.94, 0.77, 0.84 | 347, 325, 394 | 242, 235, 164 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| killed | 0.89, 0.73, 0.95 | 294, 326, 439 | 242, 252, 176 | 0, 0, 0 | 35, 17, 17 | 0.12, 0.04, 0.04 |

The direct wave took 1.47, 1.18 and 1.18 times as long as the ceiling, and served 175, 203 and 178 times as many pages a second as the peer. The peer is faster at GET and HEAD.

Most rates are below those that the performance page had before. No older build ran on this machine, so these runs cannot separate the machine from the code.

| | before, on other machines | now |
| --- | --- | --- |
| the ceiling, s | 8.5 to 8.7 | 10.8 to 11.8 |
| direct wave, s (before: an earlier commit of 0.4.0) | 10.3 to 10.8, or 1.21 to 1.28 times the ceiling | 13.3 to 15.8 |
| the peer's PUT/s | 10,176 | 6,669 to 7,992 |
| PUT/s | 17,400 to 19,400 | 12,221 to 15,452 |
| V1 markers and `start-after`, over the V2 rate | 0.42 to 0.46 | 0.17 to 0.23, and 0.32 to 0.33 |
| size of the loaded cluster, GiB | 16.5 | 22.9 |

The ceiling and the peer are 20 to 35% slower too, which suggests a slower machine. That does not explain the last two rows.
So 00a635e1 ran in turn with 0.3.2, on 400,000 objects. The host was busy, so each cell ends with the core-seconds that its run waited.

| pages a second: V2, V1, `start-after` | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 0.3.2 | 19,053, 7,113, 7,689 (31) | 23,212, 8,706, 4,998 (60) | 8,439, 1,731, 4,140 (232) |
| 0.4.0 | 22,717, 2,735, 4,056 (111) | 23,308, 5,500, 997 (226) | 26,191, 6,525, 8,118 (34) |

**The size is no regression:** 8,169 and 8,228 MiB after the load. Pages without a token follow the host's load in both releases. In the quietest run of each, V1 has 0.92 of its former rate and `start-after` 1.06,
so the lower ratios are at least partly the faster V2. **Open:** these runs are too noisy to exclude a loss for V1, which [the full rig](full-rig-0.4.0.md) also suggests.
