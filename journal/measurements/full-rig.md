# The full rig: 40 million objects on 48 machines

The local rig has 2 million objects, so its listing fits in every gateway's memory, its indexes hardly compact, and it has no network.
This run had all three. The current figures are in [docs/scale.md](../../docs/reference/scale.md); this entry has the order of events and the rest of the numbers.

Machines: 48 servers and 50 clients with 4 vCPUs and 16 GiB, and one client with 8 vCPUs. They were AMD EPYC VMs on shared hosts, joined by tunnels that
use the VMs' own cores. Each server had its 8 disk directories on one virtual disk. The load and the first two `ls` runs used the servers of 0b026c5, and the rest a433c76.

## Rehearsal

One group of 16 servers, with 2 clients, loaded 22,625 PUT/s at 1.5 ms of server CPU each. With 64 listers for 8 to 10 s, the wave ran at 2,538 pages/s
and the ceiling at 2,724. The fear that the load would take 35 minutes or more was wrong, and no setting was changed.

## Load

813 s, 49,173 PUT/s, no error, 2.2 ms of server CPU for a PUT, p99 624 ms with 12,800 in flight. The rate fell from 59,000/s in the second minute to about 50,000/s at the end.
An object takes 7.1 KB on its 16 disks together and 17 KB of traffic between nodes. 26 frames shared a socket write.

Under this overload 28,340 of 1.3 billion calls timed out, most of them at one node. Healing repaired 202,800 records and 148,600 shards, with 3 full comparisons of a set.
All 384 disks were healthy at the end.

## The wave

| run | result |
| --- | --- |
| first, 50 clients | Lost to the rig script's 400 s timeout, with 7.58 of 8 million pages listed. The servers' counters show 4,527 block walks, 12.5 scanned records for each key (the floor is 12) and no fallback. |
| second, 34 clients | 200 exact passes. Slowest 593 s, median 353 s, page p99 24.8 ms, slowest page 439 ms. |
| ceiling, the same 34 clients | Stopped at 428 s, when the time on the machines ran out, with 14 clients unfinished and the slowest at 57%. So the wave took less than 593 / 428 = 1.39 times the ceiling's slowest pass. 47 servers were left by then. |

For the second run I dropped the 16 clients that were slowest against the ceiling. That was a wrong guess: a client that had listed 700 pages/s then
listed 266, with 41% of its CPU time stolen by its host. **The slowest pass on these VMs measures the busiest host**, and that changes from one minute to the next.

In its first 20 s the ceiling sent 27,672 pages/s, and the 20 s reference wave below sent 0.89 times that, which is the steadier comparison.

Two other measurements overlapped the second run to save machine time: the boto3 example from 0:40, and the healing of a disk from 5:17. A client also stops its share
of the writes when its own listers finish, so the run averaged 2,224 writes a second: 3,000 for about the first 5 minutes, and fewer in the tail.

Where the time goes: a page takes 7.8 ms at the median, and the server assembles it in 0.25 ms. The rest is the round trip of 2 to 3 ms and 288 KB through the tunnels.
A sequential pass of 40,000 pages therefore cannot take 2 minutes here on any server. With gzip a page is 44 KB, and the median is 5.5 ms.

A server used 1.1 cores. A 15 s profile of one:

| work | share |
| --- | --- |
| applying writes, of which 14 points are index lookups | 23% |
| compaction | 17% |
| writing and syncing the WAL | 14% |
| listing requests, sending included (rendering is 5 points) | 14% |
| scans for block walks | 6% |

So the 3,000 writes a second cost about three times what the listing does. At 125 writes a second for each disk, few writes share a sync.

Gateways fetched a block 95 times on average, twice each, because listers on one gateway drift apart by more than its 512 MiB holds (about 9 million keys).
That is 287 GB between nodes beside 2.2 TB to clients.

## Faults

One server VM was lost after the second wave, with no fault injected, and stayed lost. The 20 s runs below therefore have 47 servers, with 8 sets missing a disk.
Four earlier runs were void because `--cold` rightly fails when it cannot drop a node's cache.

| run | pages/s | page p99 | slowest answered page | writes acknowledged | violations |
| --- | --- | --- | --- | --- | --- |
| reference | 24,561 | 20.8 ms | 338 ms | 100% | 0 |
| one server's disk capped at 100 operations and 5 MiB a second, page cache dropped 3 minutes before | 24,794 | 21.0 ms | 335 ms | 100% | 0 |
| one server loses power 9 s in, and restarts 5 s later | 23,900 over the 20 s | 23.9 ms | 391 ms | 99.8% | 0 |
| gzip, 12 s | 31,525 | 16.2 ms | 351 ms | 100% | 0 |

The power loss dropped the unsynced writes of 5 of the server's 8 disks; the file system that supports it was too small for all, and the other 3 saw a crash.
All 135 errors were requests to that server. Some got no reset and hung for 15 s, which is the interval of the client's TCP keep-alive. Only a client's own timeout can shorten that.
The server voted on all disks 2.1 s after its start, having copied about 1,000 records for each, and was ready after 3.8 s.

An emptied disk of 1,673,071 records voted after 46 s and was healed after 256 s. The rebuild ran at 8,250 objects a second, which is its throttle:
`maintenance.rebuild_bytes_per_second` counts a small object as 32 KiB.

## One client

`ls` to a file took 36.5 s, at 45 s of system time for 11.5 GB received and 6.6 GB written. That misses 30 s. I added `--gzip`, which took 19.6 s, but to `/dev/null`, so the two
figures do not isolate its gain. It doubled the client's user time (25 s to 50 s), and so is off by default. The 2,500 ranges fetched each block 4.9 times, since readahead runs past a range's end.

The boto3 example took 677 s on 8 vCPUs with 4,583 s of CPU. Its dataset keys had the same checksum as the manifest of `ls`.

## What would break next

None of this is measured.

- **Late passes walk again.** The change feed keeps 100,000 changes for a group, which is 100 s at this write rate. The boto3 ranges, which take new epochs, found 3,253 blocks beyond that and raised
  the walks from 4,500 to 7,713. At 1 billion objects a pass lasts hours, so every lister that starts more than 100 s after the others costs a whole walk. It needs a feed on disk, or one bounded by range.
- **Memory no longer holds the listing.** It is 2.25 GB here and would be 56 GB: 1.2 GB for each owner, within its cache directory but read from it for almost every fetch.
- **Gateways stop sharing.** 1,000 listers that drift apart each fetch their own blocks, which adds a fifth to the bytes sent to clients.
- **Index lookups reach the device.** A server held 5.9 GB in 16 GiB of page cache. At 150 GB the lookups of each write, already 14% of the CPU, become reads.
- **Healing takes 25 times as long,** about 1 h 45 min for a disk at the default throttle, and the first 19 minutes of that without a vote.
- **A sequential pass is bound by round trips.** One million pages take over 2 hours at this latency. Only split points help.
