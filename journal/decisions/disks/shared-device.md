# 384 disks on one device

**Problem.** With the local rig on one virtual disk, the wave took 20 to 25 s instead of 14, and write p99 was 1 s. On a shared machine it took up to 38 s, with pages of 15 s.

**Roofline.** Alone, the device completes 9,000 appending syncs a second with 384 in flight, and 13,000 with 48. Each is three requests: data, inode and flush. In the wave it completed 3,000 to 8,000,
so a sync took 50 to 140 ms, and a write waits for about 3.5 of them. One log for each node would need an eighth of the syncs, but a disk directory must be complete by itself.

Slow writes then slow the listing: more than 128 keys of a hot block are in flight, so it is walked again instead of revalidated, and that walk waits for write-backs.

Cold waves on an idle machine, in turn. In each series' first run, the cores also waited for the host.

| variant | slowest pass, s | slowest page, ms | write p99, ms | syncs, thousands |
| --- | --- | --- | --- | --- |
| unchanged | 25.5, 21.5, 20.5 | 1,518, 1,890, 1,035 | 1,006, 966, 919 | 221 to 232 |
| two syncs at a time for each node | 26.5, 23.3, 24.7 | 718, 1,991, 1,351 | 875, 1,215, 901 | 454 to 517 |
| batch delays up to 16 ms | 25.3, 20.8, 20.4 | 3,468, 1,600, 3,287 | 1,290, 1,046, 938 | 221 to 224 |
| a pause of three sync times after each sync | 21.4, 20.7, 19.3 | 774, 984, 1,114 | 1,006, 630, 841 | 230 to 299 |
| 64 relayed requests instead of 12 | 21.2, 20.5, 20.2 | 1,786, 1,175, 1,606 | 1,252, 1,156, 1,167 | 226 to 232 |
| no tombstone density compactions (compaction.md), an earlier key filter | 24.3, 20.2, 19.3 | 979, 862, 1,114 | 816, 724, 717 | 227 to 233 |
| that, and 64 relayed requests | 20.8, 19.1, 18.2 | 707, 1,033, 767 | 753, 669, 696 | 239 to 243 |
| that, and the pause | 19.8, 18.7, 18.9 | 557, 561, 461 | 588, 570, 527 | 316 to 323 |

Wrong guess: that fewer concurrent syncs would save work. The device then completes twice as many, with smaller batches, and the cores pay for them.

The pause is rejected although it wins here. It assumes that the device is saturated; on one whose syncs are slow but parallel, it would nearly double a write's latency (calculated, not run).
The rejected variants are in commit f2c2863. Slow writes now stay on relays (write-relay.md).
