# Journal

Each entry records one decision: the problem, every option with its numbers, and the wrong guesses. Entries keep the terms, package paths and
figures of their time; the [manual](../README.md#documentation) describes the present. All reviews were made by models.

## Listing

| entry | subject |
| --- | --- |
| [prior-art](prior-art.md) | Take the last key as the position from other stores, and add walks that listers share. |
| [listing-wave](listing-wave.md) | Where the wave's CPU time goes, and which runtime settings help. |
| [block-size](block-size.md) | Blocks of 9,000 keys, cut at sampled keys, with 24 of readahead. |
| [revalidation](revalidation.md) | Refresh a block from a change feed instead of walking it again. |
| [feed-standby](feed-standby.md) | A standby feed, so that a paused holder causes no burst of walks. |
| [barrier](barrier.md) | Requests without a token share one batched revalidation. |
| [import-beside-wave](import-beside-wave.md) | The feed suspends the range of a bulk import; first trials of a limit on writes. |
| [admission](admission.md) | One limiter follows the queue delay of calls between nodes. |
| [feed-under-load](feed-under-load.md) | Reports of quorum and listings do without a slow change feed. |
| [shared-walks](shared-walks.md) | Concurrent listings of one directory share the next walk. |
| [slow-shapes](slow-shapes.md) | Excerpts for queues and large directories; long keys and small pages; owner refusals deleted. |
| [walk-hedging](walk-hedging.md) | Scan `Q` disks with hedging, of which one sends records and the others digests. |
| [range-digests](range-digests.md) | Disks keep digests of key ranges, so that a cold walk scans one disk of each set. |
| [page-rendering](page-rendering.md) | Gateways render each page instead of caching XML. |
| [gzip-pages](gzip-pages.md) | Compress pages in pieces that listers share. |
| [staggered-starts](staggered-starts.md) | Why staggered listers, and a single one, are further from the ceiling. |
| [multipart-listings](multipart-listings.md) | One disk supplies the payload headers of all parts. |

## Proxy and tools

| entry | subject |
| --- | --- |
| [proxy-design](proxy-design.md) | Grants, tokens and compact blocks let a proxy work with only an access key. |
| [proxy-speed](proxy-speed.md) | Shared XML and eviction by next use, on a client machine's four cores. |
| [parallel-manifest](parallel-manifest.md) | `ls` lists many small ranges in a sliding window. |
| [listing-tools](listing-tools.md) | Parquet encoding, escapes in CSV, and lists for rclone. |
| [manifest-scope](manifest-scope.md) | A manifest records its scope, and `diff` reads it in bounded memory. |

## Writes and objects

| entry | subject |
| --- | --- |
| [write-order](write-order.md) | Reserve a version while the client waits, and commit a copy onto itself directly above its source. |
| [hedging-policy](hedging-policy.md) | Repeat a call only if its node is slow compared with pings and later calls. |
| [write-relay](write-relay.md) | Small writes pass through relays, on one route. |
| [small-writes](small-writes.md) | Why DELETE is slower than in 0.1.0, and the scans after a start. |
| [small-object-k](small-object-k.md) | Objects up to 16 KiB get twice the parity, so that they wait for no slow disk. |
| [large-objects](large-objects.md) | Stream in stripes, and encode again from the disks if too few keep up. |
| [bucket-compare-and-swap](bucket-compare-and-swap.md) | Paxos over ordinary records for buckets, cached under fences instead of timeouts. |

## Disks

| entry | subject |
| --- | --- |
| [disk-engine](disk-engine.md) | Pebble's options, and reads that never wait for a sync. |
| [compaction](compaction.md) | Compaction settings that do not stall the wave's writes. |
| [write-journal](write-journal.md) | A journal and a payload log outside the index, with paced syncs. |
| [density](density.md) | What changes when a disk holds many millions of records. |
| [shared-device](shared-device.md) | The cost of syncs when 384 disks share one device. |
| [disk-failure-containment](disk-failure-containment.md) | A guarded file system keeps Pebble from ending the process. |
| [real-drives](real-drives.md) | Lost logs, and unmounted, full and hung drives. |
| [churn](churn.md) | Flat disk use under endless writes and deletes. |
| [journal-damage](journal-damage.md) | A journal that proves its end, and never rewrites the only copy of an entry. |
| [payload-salvage](payload-salvage.md) | Payloads outlive their index; failed reads; the space of deleted metadata. |
| [repair-space](repair-space.md) | Space for repairs and migrations, and what damaging each kind of file found. |

## Healing and growth

| entry | subject |
| --- | --- |
| [catch-up](catch-up.md) | Boot numbers, cursors and floors, so that a restart costs only what the disk missed. |
| [healing-coordinator](healing-coordinator.md) | One coordinator follows a set's change logs, purges and cleans up. |
| [failed-writes-and-lost-disks](failed-writes-and-lost-disks.md) | A missing shard is no evidence, an old copy counts for less, and lasting decisions need a quorum. |
| [recovery-and-metadata](recovery-and-metadata.md) | A recovery fences all buckets, restores their records and disables doubtful keys. |
| [growth](growth.md) | Decide a move's switch first, and let each disk hand off by itself. |
| [handoff-tolerance](handoff-tolerance.md) | A disk in a handoff depends only on its source and its target; why the simulation missed that. |
| [table-histories](table-histories.md) | Recoveries and reformatted nodes start a new history of placement tables. |
| [cold-starts](cold-starts.md) | Each start of the whole cluster is recorded in the table, so that a restored cluster refuses later tables. |

## Cluster and S3

| entry | subject |
| --- | --- |
| [transport](transport.md) | A transport with adaptive batching instead of gRPC or `net/http`. |
| [wide-cluster](wide-cluster.md) | Delegates for first use, and closing idle connections, at 1,000 nodes. |
| [scheduler-threads](scheduler-threads.md) | Two scheduler threads for each node that shares a machine. |
| [deleted-socket-and-malloc-modes](deleted-socket-and-malloc-modes.md) | Raw S3 writes are deleted; the single malloc arena stays. |
| [node-lifecycle](node-lifecycle.md) | Stopping a node, its memory limit, and the detection of slow disks. |
| [cluster-file](cluster-file.md) | Errors with line numbers, and guards against edits and formatting that hide data. |
| [s3-admission](s3-admission.md) | Pools of request slots, and eviction of stalled clients on demand. |
| [fair-admission](fair-admission.md) | Under overload, throttle the access key that floods. |
| [transfer-and-memory-limits](transfer-and-memory-limits.md) | Slow transfers, a 503 after a TLS handshake, and the memory of nodes and proxies. |
| [access-keys](access-keys.md) | All keys in one set, cached as one table. |
| [request-log](request-log.md) | Log deletes synchronously, and count usage in memory. |
| [host-addressing](host-addressing.md) | Refuse a host name that can be read both ways. |
| [private-authority](private-authority.md) | Derive a certificate authority from the cluster secret; the check for load balancers. |

## Tests and reviews

| entry | subject |
| --- | --- |
| [simulation](simulation.md) | The real code in simulated time, and what it found. |
| [simulation-runs](simulation-runs.md) | The long runs of the simulation and of `verify` for 0.2.0, and every failure. |
| [fault-tests](fault-tests.md) | Fault scenarios from outside, on one machine and on 16. |
| [history-check](history-check.md) | Check a history in one sweep, the order of failed writes included. |
| [flaky-tests](flaky-tests.md) | Finding rare failures by repeating single tests. |
| [final-check](final-check.md) | Two checks of the promises of 0.1.0. |
| [listing-review](listing-review.md) | Review of the listing packages of 0.1.0. |
| [reference-review](reference-review.md) | Review against S3's reference and Pebble's source. |
| [promises-0.2](promises-0.2.md) | An independent check of the promises of 0.2.0, and of the upgrade. |
| [review-writes](review-writes.md) | Review of the write path, the disk, healing and changed fault tests. |
| [review-listing-and-moves](review-listing-and-moves.md) | Review of moves, barriers, the proxy and key permissions. |
| [review-handoffs](review-handoffs.md) | Slow, full and hung drives during a move. |
| [review-table-histories](review-table-histories.md) | Restored nodes, late first starts and abandoned recoveries. |
| [review-payload-repair](review-payload-repair.md) | Review of the salvage of payloads and of failed reads. |
| [review-journal](review-journal.md) | Review of the journal, the space for repairs and the migration. |
| [review-self-copy](review-self-copy.md) | Review of promises and reproposals, and of changed fault tests. |
| [promises-moves-and-repair](promises-moves-and-repair.md) | The promises about moves and repair, checked from outside under combined faults. |
| [review-limits](review-limits.md) | Review of a request's silence, transfers, memory limits and `diff`. |

## Measurements

| entry | subject |
| --- | --- |
| [benchmark-client](benchmark-client.md) | A client that checks every key at 55,000 pages a second. |
| [import-benchmark](import-benchmark.md) | The import and the burst in `bench`, and a client that collapsed under its own TLS handshakes. |
| [client-workflows](client-workflows.md) | Real clients beside MinIO, and the faults that they showed. |
| [baseline](baseline.md) | The first version that ran the wave. |
| [targets](targets.md) | The targets of 0.1.0, and every run behind them. |
| [targets-0.2](targets-0.2.md) | The targets of 0.2.0, met and missed. |
| [full-rig](full-rig.md) | 40 million objects on 48 machines, listed directly. |
| [full-rig-proxied](full-rig-proxied.md) | The same size, listed through proxies. |
| [wide-rig](wide-rig.md) | 2 million objects on hundreds of machines. |
