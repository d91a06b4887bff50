# Refreshing a block: walk it again, or revalidate it

Problem: a V2 pass needs blocks newer than its epoch, so staggered listers make each block stale several times. A V1 or `start-after` page has no token, so every single page needs the state after its own arrival. A fresh page reads 19,400 records from 288 disks and costs 30 to 55 ms of CPU.

## Options

1. **Walk again** (`listing.rewalk`). Pages without a token are then always fresh walks.
2. **Each block keeps its disks' cursors**, and asks Q disks of each set what changed. Not built: it makes the same 36 calls as a walk for every V1 page, and blocks would have to keep versions and tombstones.
3. **Each gateway follows all change logs.** Not built: every write would be sent to every gateway 16 times, which cannot reach 1,000 nodes.
4. **One node of each group follows its disks' logs for everyone**, and answers range queries. A revalidation is one call for each group, and concurrent ones share a poll. Chosen.

With option 4 the feed's record simply overrides the block's, so blocks need no versions. A record that fewer than Q disks have reported may be in flight or abandoned; the holder resolves it by a quorum read when a query touches it. The same poll is the report of quorum, so no heartbeat is needed.

## Measurements

48 nodes, 1 million objects (about 120 blocks), 3,000 writes a second, an idle 32-core machine, alternating runs:

| | revalidate | walk again |
| --- | --- | --- |
| simultaneous start, slowest pass | 10.1, 7.90, 7.81 s | 8.19, 7.80, 7.99 s |
| staggered over 4 s, slowest pass | 6.92, 6.89, 6.99 s | 9.14, 8.92, 8.81 s |
| staggered, block walks | 121, 146, 171 | 783, 825, 830 |
| V1, pages a second in the first 4 s | 4,165, 2,861, 3,609 | 1,059, 1,148, 1,098 |

## What went wrong

- **The first proof was wrong.** It let a patched block advance the position from which disks must have been followed. A review found a write that no revalidation then reports (listing-review.md). Coverage now counts from the walk.
- **A poll ended on any Q disks**, which were often not the Q that a block's position needed. Each rejection sent a lister to a fresh walk: 2,090 fallbacks in an 8 s directory walk. The poll now waits up to 200 ms for the covered disks, and a rejected page takes an epoch so that all listers share one new walk. The same run then had no fallback.
- **The marker read before a walk waited for disk syncs** whenever other passes were writing the marker. Any epoch already known is a valid stamp, so the read now gets 60 ms. Its effect was not measured by itself.

## V1 latency, first observations

V1 pages are bound by latency, about 25 to 35 ms each under load: four hops, each delayed for batching, and a wait for the next poll. The three holders use about twice the CPU of other nodes, and most of it is socket writes.

- Moving both calls to the lane that is never delayed gave 4,172 against 3,674 pages a second (p99 133 against 233 ms) in one pair. The second run with it collapsed to 33 pages a second just as other work took most of the machine, so the result is inconclusive and the change was left out.
- On the idle machine V1 ran at 7,200 to 7,650 pages a second as the second wave after a restart, and at 2,900 to 4,200 as the third, with stalls of 1.4 s. A local attempt to reproduce the stalls found no rejected revalidation and no burst of reads. Two possible causes were removed without proof that they were the cause: the purge's burst (listing-wave.md), and each lister reading the same in-flight keys.

## Where a V1 page's time goes

Means in one wave of 4,854 pages a second, with 2 million objects: a poll 9 ms; a request at the holder 15 ms, because it first waits for the poll in flight; the gateway's call 24 ms; the slowest of three groups 33 ms; the page 39 ms, because one in eight crossed into a second block and revalidated again.

| try | before | after | kept |
| --- | --- | --- | --- |
| both blocks of a page revalidated concurrently, pages a second | 7,489, 7,689 | 8,475, 8,839 | replaced by the next |
| both in one call, V1 and `start-after` over V2 | 0.29, 0.25, 0.27, 0.27 | 0.27, 0.26, 0.28, 0.25 | yes: it makes fewer calls, but these two pairs show no gain |
| half of the gateways ask the standby, pages a second | 7,489, 7,689 | 7,934, 7,789 | no |
| calls and polls on the undelayed bulk lane, V1 over V2 | 0.24, 0.31, 0.28, 0.28 | 0.28, 0.29, 0.34, 0.33 | no: they would queue behind large objects |
| undelayed on the control lane, V1 over V2 | 0.30, 0.29, 0.30 | 0.30, 0.30, 0.31 | yes, for the next row |
| the same, page p99 of staggered V2 listers (ms) | 40, 44, 47 | 36, 40, 39 | |

Wrong guess: that the batch delay was most of each hop. Without it a message still waits for a core, and costs more CPU. At 0699935 one run of `markers --duration 5s` gave 0.30 for both APIs, against 0.25 at 3ce5aa7.

Not tried: one call for all of a gateway's concurrent revalidations, and overlapping polls.
