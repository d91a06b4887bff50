# 100 million keys in one prefix, and a sync of 40 million

## The question

Does an exact `ls` keep 1.2 million keys a second and flat memory under 10,000 writes a second at 100 million keys? Does any page of that flat prefix take 10 s, before or after its deletion?
And does a `sync` of 40 million keys end within 90 s? One machine would need hours to load those 180 million objects, and could not offer the writes beside the measurement.
The smallest cluster that loads them in half an hour has 24 servers with 6 cores. It has the full rig's 24 sets, and so its records for each disk, but at 3+1, which makes the load about three times as cheap.

## Method

Commit d05bef25, on VMs with 14 clients of 4 cores, and objects of about 64 bytes. One run of each row. Five servers lost about half of their cores to their hosts, so the loads called only 16 of the 24 nodes.
The 100 million keys loaded in 20 minutes. They have about 100 bytes and no `/`.

## `ls` and pages

| | result | target |
| --- | --- | --- |
| exact `ls` to Parquet, on one client, under 10,000 writes a second | 35.1 s: 2.85 million keys a second, 74 s of CPU | 1.2 million |
| its peak memory | 620 MiB; 574 MiB for [40 million](wave-time-full-rig.md), and 260 MiB for 665,000 | flat |
| a billion keys, **extrapolated** | 6 minutes | 15 minutes |
| first pages of six kinds; 370 pages by token | at most 0.34 s; at most 0.15 s | 10 s |

The pass reported 222,300 changed keys. The extrapolation assumes that the disks keep up at ten times this density; [density](../decisions/disks/density.md) measured 1.2 to 1.4 times the CPU for a cold page there.

The writers ran for 190 s, and 98.7% of their writes were acknowledged. None failed in the first 80 s, which contain the `ls`. After that, about 2.5% got `SlowDown`, almost half of them from one node. The cause was not traced.
One guess was the first purge, which begins after about a minute. A small rig did not support it: one set at 3+1 with 2.5 million keys took a set's share of that load, 420 writes a second, for 190 s.
Every write was acknowledged, and the nodes used 11.2 CPU seconds in each 10 s before the first purge and 9.9 after it. That one node gave half of the refusals points to a server that lost its cores, which is not confirmed.

## The deletion

The prefix was then deleted in ascending order, in batches, in 25 minutes. That kept the slowest servers saturated. One client asked for six kinds of first page in a loop.

| | slowest page | target |
| --- | --- | --- |
| during the deletion | **51 s**; 53 of the first 114 took over 10 s, and some ended empty and truncated | 10 s |
| 40 to 100 s after it | 1.6 s | 10 s |
| from 105 s after it | 0.06 s | 10 s |

The round that spans the end of the deletion had the 51 s page, so the first 40 s after it have no figure of their own.

Halfway through, the purge was overdue by up to 335 s on the slowest servers, and disks of one set had from 117,000 to 465,000 tombstones. A walk [skips](../decisions/listing/deleted-prefixes.md) a span only where three disks of a 3+1 set have equal digests.
Our reading is that disks that purge at different paces seldom do, so that pages scanned. A smaller rig later confirmed that, and showed three more causes; the linked entry has them and the fix. 12+4 was not run.

## `sync`

Two buckets of the same cluster had the same 40 million objects. Before each run, the source gained 32,000 and the destination 8,000 others: 0.1% differed, and none was an overwrite. The client had 4 cores, and nothing else wrote.

| run of `sync --delete` | time | CPU | peak memory |
| --- | --- | --- | --- |
| the first, which also writes a state of 1.8 GB | 83.1 s | 88 s | 447 MiB |
| the second | 44.4 s | 48 s | 427 MiB |
| `--check` afterwards, which found no difference | 14.3 s | 32 s | 426 MiB |

The targets are 90 s and 512 MiB. No peer was run at this size. The runs use about one of the four cores, so there is room left.
