# The barrier of a marker's page on slow links

Problem: on 48 virtual machines, 200 V1 listers behind 11 proxies got 6,719 pages a second, and the median page took 26 ms against 2.2 ms with tokens. Round trips were 2 ms, and the hosts took 17% of the servers' time, up to 64%. The target was three times that rate. **It was missed.**

## The rig

`scripts/measure_markers.sh` routes the nodes' packets through `scripts/delay_links`, because the kernel had no netem. Each packet takes 0.8 ms plus an exponential 0.2 ms, and waits while its sender or receiver pauses, in slices of 3 ms, for an exponentially distributed share of 17%. The median page then took 20 to 28 ms, like the real one.

- The first version paused the nodes with SIGSTOP. The second held packets by listening port, which missed one end of each RPC connection, and so flattered the extra hop. The third finds each socket's process.
- **All nodes share the cores of one machine,** so a design with more messages slows every hop, which separate machines would feel less. Choices below that cost messages may deserve another try there.

Unless a table says otherwise: 48 nodes with 2 disks (3 groups, 12+4) on an idle 32-core machine, tmpfs, 400,000 objects, 54 V1 listers behind 3 proxies, 400 writes a second, 5 s. No run had an error or a violation.

## Where the time went

Means in ms from timers in a patched build, in the third run of the next table.

| serial step | before | direct | least |
| --- | --- | --- | --- |
| the proxy finds the block, renders and sends the page | 1.0 | 0.9 | 0.3 |
| the page waits for the next barrier to start | 2.9 | 2.2 | 0 |
| proxy to node and back | 4.0 | 4.4 | 2 |
| node to feed server and back, with the wait for the slowest of three | 5.5 | 1.9, only that wait | 0 |
| the request waits for the next round | 0.8 | 1.1 | 0 |
| the round, to 12 of 16 nodes | 4.5 | 4.7 | 2 |
| the page in the proxy | 18.7 | 15.2 | 4.3 |
| the lister's CPU time | 1.7 | 1.8 | the same |

Rounds and barriers already overlapped, the changes came with the barrier's reply, and a round already ended at its quorum. Only 0.4% of the pages needed a second barrier for an unstable key.

Freshness without clocks needs a chain of messages from the proxy to the disks and back that starts after the request. A proxy cannot afford 36 calls for each barrier, so the least is two round trips.

## Options

| route | feeds asked | barriers, rounds in flight | pages a second | server, proxy CPU ms a page (third run) |
| --- | --- | --- | --- | --- |
| through one node (before) | feed server | 3, 2 | 2,077, 2,231, 2,518 | 3.5, 0.74 |
| **direct** | feed server | **3, 2** | **2,568, 2,972, 3,020** | 3.2, 0.92 |
| direct | feed server | 6, 4 | 2,415, 2,920, 2,915 | 3.5, 1.04 |
| direct | both at once | 3, 2 | 2,297, 2,679, 2,765 | 4.1, 1.13 |
| direct | both at once | 6, 2 | 2,397, 2,543, 2,745 | 4.3, 1.36 |
| direct | both at once | 6, 4 | 2,129, 2,310, 2,528 | 4.9, 1.36 |
| the same, but a round ends at 9 disks (unsafe) | both at once | 6, 4 | 1,996, 2,511, 2,421 | 5.2, 1.39 |
| through one node | both at once | 6, 4 | 2,021, 2,108, 2,179 | 5.3, 0.87 |

1. **One call to each feed server.** Chosen: 1.20 to 1.33 times the rate. The proxy learns their endpoints from the nodes' own replies, not from their names, which a NAT or an address in `--endpoints` would defeat. A reply for one group is an ordinary signed position with one element advanced, so there is no second format, and any node can answer any call.
2. **More overlap.** It cut the two waits from 3.3 to 1.9 ms, and the hops grew by as much. Not kept.
3. **Both feeds at once,** from proxies and gateways (commit "send barriers to the feed servers and their standbys"; the next one removes it). It doubles the polls, and lost 8% to 11% here. On 24 nodes with a slow feed server it gained 13% in one pair.
4. **The second feed after 1.5 times the mean latency, and the winner first from then on.** Chosen, because the real rig had nodes that lost 64% of their time, and one such feed server sets the pace of every page. It repeats only the slow calls.
5. **A smaller poll.** 9 of 16 disks meet every acknowledged write, but break the promise that a write stays once a read has returned it. A failed write is on 4 disks from before the walk, which missed them. A write-back reaches 5 more, and a GET finds 9 and returns it. A poll of the 4 and of 5 others reports nothing. It also gained nothing measurable.
6. **Shared XML for unchanged blocks.** Not built. Rendering is 0.13 ms of the proxy's 0.6 ms in a profile, and under 1% of the page's latency.

Gateways already call the feed servers themselves, so the direct route gains nothing. Options 2 and 3 were its candidates.

Wrong guesses: that waits for the previous round were most of the page (they are a fifth), and that the standby's answers are free because it follows the same logs (it polls 4 times a second until it is asked). The first build also forgot a group's standby whenever that had declined a block; `TestDirectBarriersReflectEachWrite` found it.

## Result

Options 1 and 4 against the commit before them, alternately: 300,000 objects, 36 listers behind 2 proxies, 300 writes a second, 4 s. The seed decides which nodes pause most.

| pages a second | before | after | ratio |
| --- | --- | --- | --- |
| V1, seed 1 | 1,596, 1,671, 1,635 | 2,136, 2,081, 2,185 | 1.25 to 1.34 |
| V1, seed 2 | 1,262, 1,322, 1,333 | 1,953, 2,059, 2,091 | 1.55 to 1.57 |
| `start-after`, seed 1 | 1,796, 1,581, 1,812 | 2,280, 2,375, 2,384 | 1.27 to 1.50 |
| tokens, seed 2 | 15,626, 16,560, 18,307 | 17,198, 18,076, 17,259 | 0.94 to 1.10 |

The median V1 page went from 20 and 25 ms to 15 and 16 ms, so the choice of slow nodes now hardly matters. Option 4 was not timed apart from option 1. The servers' CPU time for a page fell by a fifth, and the proxy's rose by 0.15 ms. The p99 of writes stayed at 42 to 51 ms beside markers.

On 16 virtual machines (one group) with 3 clients of 18 listers and 820 writes a second, V1 went from 690 to 885 pages a second for each client to 1,020 to 1,080, with options 1 and 3; option 4 has not run there. With `start-after`, the median page took 8.7 ms for one lister without writes, 11.7 ms for 18, and 15.1 ms with writes too. Three times the rate needs about 8.5 ms. The 3.4 ms that come with writes were not traced.

## Since 0.3.2

With the SIGSTOP rig, 72 listers behind 4 proxies and 600 writes a second, alternately. Each build loaded its own cluster, with another seed; the feed servers and their pauses were the same.

| pages a second | 0.3.2 (d802bf2) | b0a7c5f1 |
| --- | --- | --- |
| proxied, first wave | 2,876, 3,024, 3,055 | 2,567, 2,543, 2,331 |
| proxied, second wave | 3,223, 3,160, 3,219 | 2,610, 2,605, 2,489 |
| direct | 2,144, 1,962, 2,095 | 1,983, 1,887, 1,842 |

That looked like a fall to 0.76 to 0.89. It mostly vanished on the final rig, with copies of one cluster of 300,000 objects that 0.3.2 had loaded, and the builds in turn:

| commit | proxied pages a second | the lister's CPU ms a page |
| --- | --- | --- |
| d802bf2 (0.3.2) | 2,498, 2,668, 2,303 | 0.63 to 0.70 |
| 89d424f8 | 2,464, 2,505, 2,419 | 1.87 to 1.88 |
| 93b6a1e9 | 2,386, 2,267, 2,417 | 1.88 to 1.98 |
| 8cd3a2d1 (0.4.0) | 2,392, 2,390, 2,270 | 1.82 to 1.86 |
| b72222d0 | 2,279, 2,315, 2,255 | 1.81 to 1.92 |
| b0a7c5f1 | 2,308, 2,294, 2,382 | 1.86 to 1.96 |

The median fell to 0.92, within the range of 0.3.2, and no single step shows in the rate. One step shows in the lister: since 584ec307 a V1 entry has an `Owner`, as in S3, and a page costs the lister 1.2 ms more. That is about the 1.6 ms by which the median page grew. The first comparison had fewer idle cores, so it probably felt that time more; its other seed was not ruled out. The barrier's steps and pacing are unchanged, and nothing was reverted.

## What stands in the way

- **The lister.** A V1 entry has an `Owner`, which misses the fast path of the benchmark's parser. A page costs it 1.3 to 1.9 ms of CPU time, and the proxy 0.6 to 0.9 ms. The real rig's 44 client cores thus allow 16,000 to 23,000 pages a second with a free barrier, and the target is 20,200. The lister was left as it is. `start-after` has no `Owner`.
- **Two round trips that take twice their nominal time,** 9 ms of the remaining 15. Each message wakes an idle process, and the page waits for the slowest of three groups.
