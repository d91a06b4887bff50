# Sharing the proof of freshness

Problem: each request without a token made its own call to each group's holder, and waited there for the poll in flight and then for its own. V1 ran at about 0.37 of V2's rate, and a directory walk by 200 jobs delayed writes by up to a second.

## Options

1. **A mirror.** Each gateway keeps all recent changes of a bucket, and a barrier extends the mirror. Not built: it sends every write to every gateway, needs intervals for replies that arrive out of order and a second way to refresh an older block, and a proxy may see only some prefixes.
2. **Batched revalidation.** A barrier is the existing question, what changed in this block since its position, for all waiting requests at once. Chosen. A reply applies to the copy that it was asked for, so order does not matter, and the same call serves token passes and the proxy. Its bytes grow with the blocks in use, not with the requests.
3. **One holder for all groups,** which makes a barrier 2 messages instead of 6. Tried, and no faster; see below.

Changes are not kept beside the block as an overlay. A block is a table of chunks of 32 keys, and a patch shares the unchanged chunks, so page assembly knows nothing about changes.

Rendering the page during the barrier was not built. It takes about 0.1 ms of a 20 ms page, and would hold a 320 KiB buffer while the request waits, which once exhausted a gateway's memory (listing-review.md).

An unstable key used to be read by quorum at once, with a write-back and its sync. In a batch that would delay every page. Now the reply names it, and only a page that contains it asks again, in a separate call. The holder reads it only if it is still unstable after that second poll.

## Pacing

Barriers and polls start at intervals of a third of their mean duration, so about three overlap. 48 nodes with 2 disks on 16 cores, 250,000 objects, 200 V1 listers, 1,000 writes a second, two runs of 3 s each. V2 gave 12,860 and 12,200 pages a second.

| barriers in flight | polls in flight | nodes polled of 16 | a holder for each group | one holder |
| --- | --- | --- | --- | --- |
| **3** | **3** | **16** | **5,628, 5,664** | 5,357, 5,445 |
| 3 | 1 | 16 | 5,373, 5,614 | 4,993, 4,656 |
| 2 | 2 | 16 | 5,389, 5,659 | 4,689, 4,745 |
| 9 | 2 | 16 | 5,807, 6,090 | 5,014, 4,593 |
| 3 | 2 | 13 | 5,978, 5,856 | 5,667, 3,892 |

On the local rig the last two rows gave no gain: 8,573, 6,682 and 8,412, and (with 4 barriers) 7,312, 6,485 and 8,179, against 8,250, 8,367 and 8,782.

Wrong guess: that the wait for the poll in flight was most of a V1 page on one machine. With 4 listers on each gateway a barrier serves 1.3 pages, and no setting changes the rate by more than the noise.

## Where the time goes

Means in milliseconds, on the 16-core rig with 100 listers and three polls in flight:

| | V1 | V1 without writes | directories |
| --- | --- | --- | --- |
| the page at its gateway | 18.1 | 11.1 | 41.8 |
| its barrier, to the slowest of three holders | 16.7 | 10.4 | 33.0 |
| inside one holder | 7.2 | 4.5 | 14.1 |
| sending 16 polls; waiting for a quorum; sending the replies | 1.2; 3.3; 1.1 | 0.9; 1.9; 0.8 | 1.6; 5.7; 2.0 |

Without writes a V1 page costs 0.8 ms more CPU than a V2 page, for 16 more messages. The rest of its latency is the wait for a core at each of four more hops. Under 3,000 writes a second the local rig's servers use about 20 cores even when the proxy renders every page. Four scheduler threads instead of two gave 5,206 pages a second against 4,607, in one run.

The same run showed that the background refreshes of looped V2 passes kept each holder at 210 polls a second. Since more polls gained V1 nothing, two now overlap, and readahead refreshes several copies with one barrier. Neither change was timed by itself, nor was calling all holders from one goroutine.

## Directories through the proxy

The slowest 1% of requests took the whole run. The proxy admitted 944 connections, 200 jobs open 1,600, and only idle connections were evicted. Servers now end keep-alive while a connection waits, and the proxy admits more. On the local rig the rate went from 5,955, 6,503 and 9,059 requests a second to 21,340, 19,960 and 16,680, and the slowest request from over 4 s to under 0.8 s.

## Real clients

One client, 100,000 objects, 24 nodes on 16 reserved cores, no writes, alternately, in seconds. Each is limited by its own CPU time, so nothing changed.

| | 0.1.0 | with barriers |
| --- | --- | --- |
| `rclone sync --dry-run` | 3.32, 3.53, 3.18 | 3.52, 3.31, 3.23 |
| `rclone size` | 2.40, 2.56, 2.38 | 2.56, 2.58, 2.37 |
| `s3cmd du` | 8.26, 8.55, 7.86 | 8.60, 8.19, 8.26 |

In one short run of `night` (60 listers over 8 s, 1,500 writes a second), waiting added 2.2%, 4.4% and 3.8% to the median pass of each bucket. It added 12% to the worst pass of 200 pages, and 58% and 16% to the worst of 50 pages.

## Result

The local rig on an idle 32-core machine, with 1 million objects that 0.1.0 had loaded, 200 listers and 3,000 writes a second. `bench wave --cold --duration 4s`, alternately. Commit eff53ec also has other changes, to writes and walks.

| pages or requests a second | 0.1.0 | eff53ec | eff53ec, proxied |
| --- | --- | --- | --- |
| V2 | 19,230, 24,530, 27,160 | 26,600, 23,830, 24,960 | |
| V2, staggered over 2 s | 13,870, 21,550, 22,350 | 17,380, 19,300, 21,700 | |
| V1 | 7,968, 8,226, 8,967 | 7,321, 7,695, 9,344 | 10,220, 10,410, 11,940 |
| directories | 5,727, 11,310, 11,720 | 16,700, 27,460, 28,000 | 22,310, 25,660, 22,440 |
| their slowest request (s) | 2.9, 1.3, 1.2 | 0.91, 0.56, 0.59 | 0.69, 0.86, 0.89 |
| their write p99 (ms) | 1,410, 357, 343 | 717, 217, 255 | 205, 166, 187 |

Direct V1 gained nothing on one machine: it runs at 0.28 to 0.37 of V2, against a target of 0.7. Directories run at 2.4 to 2.9 times the release, against a target of 3.

At an earlier commit two cold directory runs, the first two after the migration, fell to 1,000 requests a second and walked each block almost twice. It did not recur, and the cause was not found. Suspects: the hedge that makes a second owner walk a slow block, and nodes at their memory limit.
