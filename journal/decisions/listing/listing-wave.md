# Where the wave's time goes

## Roofline

A wave is 400,000 pages of 290 KB. The ceiling needs 0.23 ms of server CPU and 0.41 ms of client CPU for each, which fills 32 cores for 8.9 s. The wave's client needs only 0.33 ms, so 1.67 times the ceiling's time allows the servers about 0.85 ms a page, with every core busy. That must cover rendering, 24 million scanned records, 5 GB of blocks between nodes, and 45,000 writes.

## Sharing against fresh walks

| | cached wave (baseline.md) | `--force-walk` |
| --- | --- | --- |
| pages a second | 23,300 to 23,700 | 526 at first, 887 to 1,067 after walk-hedging.md |
| records read for each page | 94 to 97 | 21,000 |
| walks | 239 to 246 for about 220 blocks | one for each page |

## Profile

Without writers the wave cost 0.68 ms a page, and the writers added about 0.2 ms. With writers, about 40% of the samples are in serving pages (socket write 14%, rendering 10%, the rest HTTP and signing), and most of the others in disk writes, RPC and scans. No function except `memmove` has more than 3.5%: 48 processes share the caches of 32 virtual cores, and the time is cache misses and system calls.

## Tries

The machine was shared, so these used the mixed-cluster method of page-rendering.md: node CPU relative to unchanged nodes in the same wave, three waves.

| change | CPU | kept |
| --- | --- | --- |
| garbage collection at 400% growth instead of 100%, under the same memory limit | 0.91, 0.88, 0.89 | yes, as 300% |
| Pebble cache of 96 MiB instead of 32 | 0.93, 0.91, 0.93 | 64 MiB, taken from the listing cache |
| listing cache of 24 MiB instead of 160, no writers | 1.01, 1.01, 1.00 | 64 MiB |
| one scheduler thread instead of two | 0.78, 0.74, 0.75 | no |
| built with cgo, so that Pebble allocates outside the heap | 0.97, 0.95, 0.94 | no; releases are static |
| profile-guided optimization | 0.99, 0.96, 0.96 | no; the build took 200 s of CPU |
| pooled buffers for scan replies (two waves) | 1.00, 1.00 | no |

Wrong guess: one scheduler thread looked like the largest gain, and was committed. On an idle machine the wave got slower, 8.7 to 10.0 s against 8.5 to 8.6 s, because the relays became the bottleneck (write-relay.md). The method measures CPU on a starved machine, not elapsed time, and it hides a few busy nodes behind a median.

## Stalls from the purge

Waves that ran about a minute after a restart had pages and writes of 1 to 1.6 s. Every set purges on the same schedule, and all 384 disks then dropped thousands of tombstones at full speed; that work was 5% of one profile. Each disk now spreads it over half the purge interval, in batches of 64. The link between the purge and those stalls is inferred from their timing.

## Second profile

With the wave at 1.75 times the ceiling, serving pages was only a third of the nodes' CPU, and the writes nearly half. The later work follows from that:

| cost | entry |
| --- | --- |
| compactions | compaction.md |
| scan replies between nodes | walk-hedging.md |
| 200 separate first pages | shared-walks.md |
| lookups after a restart, stack growth | disk-engine.md |
| socket calls | page-rendering.md, transport.md, write-relay.md |
| threads and huge pages, both rejected | scheduler-threads.md |

What remains in a node's profile: HTTP and the page's socket write 23%, rendering 12%, RPC 18%, applying writes 12 to 17% (a third of it memtable searches),
compactions up to 9%, scans 5 to 7%.

**The first wave after a load** took 15.6 s where the second took 11.5 s. It compacted 5.8 GB of payloads, because its overwrites put deletion markers over tables that
the load had left in upper levels (9% of node CPU), and page faults of growing heaps were 6%. Not tried: Pebble's value separation, which would avoid the first.

targets.md has the final runs against the baseline.
