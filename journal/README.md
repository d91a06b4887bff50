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
| [token-lifetime](token-lifetime.md) | The lifetime of tokens is a setting. |
| [grid](grid.md) | One rule of routing for 1,000 nodes, and owners that report progress. |
| [shared-pages](shared-pages.md) | XML that listers share, sent with `vmsplice`; what failed for writes, HTTP and the proxy. |
| [deleted-prefixes](deleted-prefixes.md) | Skip tombstones by range digests, and compact a purge's markers. |
| [long-keys](long-keys.md) | What keys of 1,000 random bytes cost. |
| [version-listing](version-listing.md) | Merge heads and entries; promises that made feeds walk again; `undelete`. |

## Proxy and tools

| entry | subject |
| --- | --- |
| [proxy-design](proxy-design.md) | Grants, tokens and compact blocks let a proxy work with only an access key. |
| [proxy-speed](proxy-speed.md) | Shared XML and eviction by next use, on a client machine's four cores. |
| [parallel-manifest](parallel-manifest.md) | `ls` lists many small ranges in a sliding window. |
| [listing-tools](listing-tools.md) | Parquet encoding, escapes in CSV, and lists for rclone. |
| [manifest-scope](manifest-scope.md) | A manifest records its scope, and `diff` reads it in bounded memory. |
| [exact-pass](exact-pass.md) | A pass watches the change feed, and ends at one instant. |
| [sync](sync.md) | `shardwalk sync`: a spooled plan, state in sorted runs, deletes on evidence, and MD5 in vector lanes. |
| [python-package](python-package.md) | How `accelerate` reached a thirteenth of boto3's time, and why `scan` spools its rows. |
| [watch-failover](watch-failover.md) | Why watches were lost under overload, and a bounded second read. |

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
| [tickets](tickets.md) | A proxy's write commits in two requests, which replaces the estimates of its delay. |
| [conditional-writes](conditional-writes.md) | A conditional write is a promise under an advisory lock. |
| [bucket-settings](bucket-settings.md) | Settings in the bucket record, how nodes learn of a change, and CORS. |
| [versioning](versioning.md) | Heads and entries, ids that are never reused, the ordered key lock, and large archives. |
| [lifecycle](lifecycle.md) | Fenced rules, the time of a record, and a strict parser. |
| [ranged-reads](ranged-reads.md) | The header cache, slices of blocks, and inline objects of 512 KiB. |
| [download-cpu](download-cpu.md) | Fewer copies and calls in large downloads. |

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
| [encryption-at-rest](encryption-at-rest.md) | The test of the advice on LUKS. |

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
| [restore-command](restore-command.md) | A file named after its own creation time reveals a copied disk, and only a command makes more than `P` current. |
| [racks](racks.md) | Where racks are stored, how plans keep them safe, and how a layout is repaired. |
| [background-scheduler](background-scheduler.md) | Pace background work by the clients; late purges; the rebuild of large objects. |
| [background-starvation](background-starvation.md) | Five ways in which paced moves, catch-ups and repairs never ended. |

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
| [state-directory](state-directory.md) | What the cache directory held, and where a node now keeps its state. |
| [overload-admission](overload-admission.md) | Count a write until it ends, and refuse by the expected wait. |
| [overload-listings](overload-listings.md) | Listings beside an overload of writes: relays, markers, barrier timeouts and the length of queues. |
| [repeat-budget](repeat-budget.md) | A budget for repeats that a failed peer does not use up. |
| [status-page](status-page.md) | A status page that does not raise false alarms. |

## Tests and reviews

| entry | subject |
| --- | --- |
| [simulation](simulation.md) | The real code in simulated time, and what it found. |
| [simulation-runs](simulation-runs.md) | The long runs of the simulation and of `verify` for 0.2.0, and every failure. |
| [fault-tests](fault-tests.md) | Fault scenarios from outside, on one machine and on 16. |
| [history-check](history-check.md) | Check a history in one sweep, the order of failed writes included. |
| [flaky-tests](flaky-tests.md) | Finding rare failures by repeating single tests. |
| [final-check](final-check.md) | Two checks of the promises of 0.1.0. |
| [final-check-0.3.2](final-check-0.3.2.md) | The last history check, scenarios, upgrades and scripts, and what they did not show. |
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
| [review-pass-0.4.0](review-pass-0.4.0.md) | Review of the exact pass, `diff` and `du`. |
| [review-surface-0.4.0](review-surface-0.4.0.md) | Review of CORS, bucket settings, S3's responses and the token lifetime. |
| [review-racks-0.4.0](review-racks-0.4.0.md) | Review of racks, plan sizes and the late status. |
| [review-tickets-0.4.0](review-tickets-0.4.0.md) | Review of tickets and of the idle history: a collapse under overload, and five smaller faults. |
| [review-state-0.4.0](review-state-0.4.0.md) | Review of the state directory, `cluster create` and permanent names. |
| [review-conditional-0.4.0](review-conditional-0.4.0.md) | Review of conditional writes, and why they wait 750 ms for an unconditional one. |
| [review-sync-0.4.0](review-sync-0.4.0.md) | Review of `shardwalk sync`. |
| [review-restore-0.4.0](review-restore-0.4.0.md) | The restore procedure and both runbooks with each step left out, and attempts to break the command. |
| [review-space-0.4.0](review-space-0.4.0.md) | Review of full disks, the format versions and CI. |
| [review-python-0.4.0](review-python-0.4.0.md) | Review of the Python package and the example jobs. |
| [parallel-ci](parallel-ci.md) | Overlap the simulation with the real-time tests, and choose the tests of `-short` by measurement. |
| [review-scripts-0.4.0](review-scripts-0.4.0.md) | Every reproduction script and `verify` scenario on the first features of 0.4.0. |
| [hung-tests](hung-tests.md) | A retry loop without a delay, and the audit of tests that can hang. |
| [review-versioning-0.4.0](review-versioning-0.4.0.md) | Review of versioning and `undelete`. |
| [review-lifecycle-0.4.0](review-lifecycle-0.4.0.md) | Review of lifecycle rules and expiry. |
| [review-listing-0.4.0](review-listing-0.4.0.md) | Review of skipped prefixes, digests and shared XML. |
| [review-background-0.4.0](review-background-0.4.0.md) | Review of background work, handoffs and the status page. |
| [review-grid-0.4.0](review-grid-0.4.0.md) | Review of the grid. |
| [review-testers-0.4.0](review-testers-0.4.0.md) | Review of the reviews' fixes and changed tests. |
| [review-ranges-0.4.0](review-ranges-0.4.0.md) | Review of ranges, downloads and inline objects. |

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
| [wave-time-full-rig](wave-time-full-rig.md) | Where the wave's time goes on 48 machines: phases, limits and the tail. |
| [wave-time-wide-rig](wave-time-wide-rig.md) | The same for the grid, on 480 machines. |
| [hundred-million-keys](hundred-million-keys.md) | `ls` and pages in a flat prefix of 100 million keys, and a `sync` of 40 million. |

## Bugs

An entry may cover several reports of one cause. The [known issues](../docs/known-issues.md) say what is still open.

| entry | subject |
| --- | --- |
| [A3](A3.md) | two refusals hid an idle node |
| [A4](A4.md) | five paused neighbors looked like a slow network |
| [A5](A5.md) | a barrier misjudged the state of the feed |
| [A6](A6.md) | a write that the proxy has sent to a paused node gets 503 |
| [A7](A7.md) | a download waits for a moving disk only at its first stripe |
| [A9](A9.md) | requests that waited for a slow switch failed (the wait remains) |
| [A11](A11.md) | a full disk was unready after a refused PUT and a restart |
| [A12](A12.md) | copies of an object onto itself fail without a fault |
| [A18](A18.md) | DeleteObjects refuses two legal keys together |
| [admin-1](admin-1.md) | a gateway with another cluster's file joins |
| [admin-2](admin-2.md) | a bucket's record and its copies share their machines after growth |
| [admin-4](admin-4.md) | copies never collect their garbage |
| [admin-5](admin-5.md) | `cluster add` asked a node that did not know all new nodes |
| [admin-6](admin-6.md) | an added node with many drives cannot start |
| [admin-7](admin-7.md) | a new plan counts the copies that it replaces as used space |
| [admin-8](admin-8.md) | a gateway's old cache file blocks a new cluster |
| [admin-9](admin-9.md) | `init --format` formatted the mount point of an unmounted drive |
| [admin-11](admin-11.md) | a drive that a recovery gave up returns |
| [backups-1](backups-1.md) | a refreshed backup with a faulty `manifest-tail` |
| [backups-2](backups-2.md) | a refreshed backup keeps the sets of an abandoned growth |
| [backups-4](backups-4.md) | a restore that overwrites files in place is not synced |
| [C1](C1.md) | a very slow node keeps its clients waiting (open) |
| [C2](C2.md) | refusals took the cores of the admitted requests |
| [C7](C7.md) | large pages escaped the memory limit and the limit on listings (C20 in part) |
| [C8](C8.md) | delays without a wrong answer (open; also A13) |
| [C10](C10.md) | a page behind many tombstones could fail with every retry (the delay remains) |
| [C12](C12.md) | one large request took an exhausted disk offline |
| [C14](C14.md) | a full disk of 0.1.0 without its MANIFEST stays offline (open) |
| [C15](C15.md) | a disk with two damaged identity files stayed offline |
| [C16](C16.md) | an emptied node adopts a superseded table (open) |
| [C17](C17.md) | the watchdog ignored the sync of a shard file |
| [C18](C18.md) | the read of a salvaged payload delayed other writes |
| [C19](C19.md) | long keys multiplied the memory of a change feed |
| [C20](C20.md) | the part lists of running downloads exceeded their slots (in part) |
| [capacity-1](capacity-1.md) | `cluster wait` stalled on the files of an unfinished rebuild |
| [capacity-2](capacity-2.md) | `--safe-to-stop` counted on a healing disk for PUTs |
| [capacity-3](capacity-3.md) | shard files that were restored in place were not synced |
| [capacity-4](capacity-4.md) | a plan overstated the data during the deletion of foreign keys |
| [clients-1](clients-1.md) | `mc mv` deletes objects that were never copied |
| [clients-2](clients-2.md) | DeleteObjects with a raw carriage return deletes another key |
| [clients-3](clients-3.md) | a sync keeps stale content, because Last-Modified is the end of an upload |
| [clients-5](clients-5.md) | clients that report a failure as a success |
| [clients-6](clients-6.md) | a request outlives the revocation of its access key |
| [commits-1](commits-1.md) | a recovery gives up a whole index for one damaged write |
| [commits-2](commits-2.md) | a renamed node cannot return to its former machine with the former cluster file |
| [commits-2b](commits-2b.md) | a former machine takes its node from a running successor in a partition |
| [commits-2c](commits-2c.md) | a former machine takes its node from a frozen successor (open) |
| [commits-2e](commits-2e.md) | one silent check made a running successor count as stopped |
| [commits-3](commits-3.md) | a rename is not recorded if the drives appear after the start |
| [commits-4](commits-4.md) | a power loss brings back a sync mark of release 0.3.0 |
| [commits-5](commits-5.md) | `recover --delete-lost` kept lost objects on nodes with several drives |
| [connectors-1](connectors-1.md) | the nginx example repeats an applied write |
| [connectors-3](connectors-3.md) | `**` did not always span segments |
| [connectors-4](connectors-4.md) | `diff` reported deletions against another store's bucket of the same name |
| [connectors-5](connectors-5.md) | `diff` misspelled the keys of a converted manifest |
| [connectors-7](connectors-7.md) | a slow download through the proxy was aborted |
| [connectors-8](connectors-8.md) | an overlapping run emptied a published manifest |
| [connectors-9](connectors-9.md) | `ls` failed while `listing.force_walk` differed between nodes |
| [connectors-10](connectors-10.md) | the proxy aborted transfers from a node at its connection limit |
| [connectors-11](connectors-11.md) | `ls --resume` joined the keys of two buckets |
| [connectors-12](connectors-12.md) | an output replaced the symbolic link that named it |
| [connectors-14](connectors-14.md) | a closed client's retransmitted DELETE destroys a later PUT |
| [consistency-1](consistency-1.md) | a write that a partitioned proxy retransmits replaces a later one |
| [core-1](core-1.md) | concurrent creations of one bucket take quadratic time |
| [core-2](core-2.md) | an abandoned DeleteBucket discards a later upload |
| [core-3](core-3.md) | four small wrong answers |
| [core-4](core-4.md) | after a short stall, a wrong clock again refuses fresh tokens |
| [core-5](core-5.md) | three regressions of the first upload decisions |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.0 and 0.3.1 cost |
| [counters-1](counters-1.md) | six finds in plans, status and proxied writes |
| [counters-4](counters-4.md) | `cluster wait` returned before moved shard files were deleted |
| [counters-6](counters-6.md) | after a late response, a proxy's next write on that connection gets 503 |
| [damaged-runs](damaged-runs.md) | a download failed although every stripe could be decoded |
| [delays-1](delays-1.md) | a client's overwrite of its own PUT got 503 behind a load balancer |
| [delays-2](delays-2.md) | the token of a relayed probe reached an nginx that passes on `Connection` |
| [delays-3](delays-3.md) | behind a load balancer, timeouts of 2 to 2.5 s are unprotected, and a skewed clock causes refusals (open) |
| [diff-recorded-prefix](diff-recorded-prefix.md) | `diff` of two manifests named keys differently than `diff` with their location |
| [discards-1](discards-1.md) | partial rebuilds hid intact shard files |
| [discards-2](discards-2.md) | a rebuild deleted an intact shard file after one failed write |
| [discards-3](discards-3.md) | intermittent read errors counted as a bad sector |
| [discards-5](discards-5.md) | a start without the identity files discarded the index |
| [discards-6](discards-6.md) | one failed read in a scrub discarded an intact index |
| [discards-9](discards-9.md) | an interrupted upgrade from 0.1.0 discarded the index |
| [discards-10](discards-10.md) | `recover --delete-lost` deletes intact objects if drives vanish |
| [discards-11](discards-11.md) | old disks that look empty during a handoff leave the moved set down |
| [discards-12](discards-12.md) | a brief read error overwrote the last journal block |
| [drives-1](drives-1.md) | an exhausted disk never returned after deletes |
| [drives-2](drives-2.md) | a rolling restart still failed slow uploads |
| [drives-3](drives-3.md) | one damaged inode took a disk offline every 2 s |
| [drives-4](drives-4.md) | after growth, the successor of a hung drive got no subdirectory disks |
| [dry-run-in-handoff](dry-run-in-handoff.md) | the dry run of `recover` is refused while a copy awaits its release |
| [durability-1](durability-1.md) | outdated sync marks kept an intact set down |
| [durability-2](durability-2.md) | an unmount during an open made the node panic |
| [empty-pages-beyond-parity](empty-pages-beyond-parity.md) | a listing of a set beyond its parity returned empty pages |
| [evicted-boots](evicted-boots.md) | Evicted boots: an intact disk counted as an older copy, and an older copy as intact |
| [file-group](file-group.md) | `cluster add --hosts` is refused for an owner outside the group of the cluster file |
| [flakes-1](flakes-1.md) | listeners use Multipath TCP where the kernel has it |
| [formats-1](formats-1.md) | earlier releases open disks that they cannot read |
| [formats-2](formats-2.md) | a backup that was refreshed after a replacement and a kill does not restore |
| [formats-3](formats-3.md) | a backup of 0.2.0 or earlier over later files of that release is not refused |
| [gaps-1](gaps-1.md) | a re-encode that retried a read leaked its buffer |
| [growth-16](growth-16.md) | a large PUT got 503 at its end after a rolling restart or a move |
| [growth-1](growth-1.md) | after a split, any set without a quorum fails every access key |
| [growth-2](growth-2.md) | an added node accepts another added node's drive |
| [growth-3](growth-3.md) | `status`, `top` and `disk` panicked after a gateway was added with drives |
| [growth-4](growth-4.md) | an added node cannot change its host |
| [growth-5](growth-5.md) | a move never finishes beside an ingest of ascending keys |
| [growth-6](growth-6.md) | after a split, nodes run out of file descriptors |
| [growth-7](growth-7.md) | repeated removals exceed the limit on a node's disks |
| [growth-8](growth-8.md) | `cluster add --hosts` damaged the cluster file |
| [growth-9](growth-9.md) | one hung drive stops a move, and its node's healthy drives |
| [growth-10](growth-10.md) | a move deletes objects whose shards were unreadable for a while |
| [growth-11](growth-11.md) | `cluster pause` does not stop a copy of large objects |
| [growth-12](growth-12.md) | a crash loop of the old nodes destroyed a set in its handoff |
| [growth-14](growth-14.md) | a move deletes the parity shards of a download in progress |
| [growth-15](growth-15.md) | a throttled copy restarts forever when a page outlasts the change log |
| [handoffs-1](handoffs-1.md) | a handoff deleted a source whose shards its child's disk lacked |
| [histories-1](histories-1.md) | the proxy answers 400 when a node fails during a slow upload |
| [histories-2](histories-2.md) | the collector deleted the salvaged payloads of a moved disk |
| [histories-3](histories-3.md) | a disk with a new index waits for a sync of its whole file system |
| [history-1](history-1.md) | a write that the proxy gave up commits after a partition |
| [history-2](history-2.md) | a completion waits 5 s for an unreachable node |
| [ignored-conditions](ignored-conditions.md) | a quoted wildcard or a misspelled element let a write replace any object |
| [interfaces-1](interfaces-1.md) | behind the nginx example, an abandoned write with a body replaces a later one |
| [interfaces-2](interfaces-2.md) | a sync by time keeps stale content |
| [interfaces-4](interfaces-4.md) | a download through the proxy is aborted when it slows down |
| [interfaces-5](interfaces-5.md) | `diff` refused saved manifests for their times |
| [L1](L1.md) | restored nodes adopt the table of a node that was not restored (open) |
| [L3](L3.md) | wrong clocks let the earlier of two recoveries win (open) |
| [L4](L4.md) | a recovery's branch races with a cold start |
| [L4-2](L4-2.md) | writes under a tentative table are lost when it yields |
| [L5](L5.md) | a proxy that pauses twice delays a write unnoticed |
| [L6](L6.md) | a write that a load balancer holds back replaces a later one |
| [L10](L10.md) | one lost machine stops a handoff chain that 0.2.0 has switched (open) |
| [L12](L12.md) | undetected damage counts against the parity (open) |
| [L14](L14.md) | one damaged table costs all records of its disk (open) |
| [L15](L15.md) | a damaged journal header cost an intact index |
| [large-record-values](large-record-values.md) | a node never caught up after many large CORS changes |
| [late-bucket-copies](late-bucket-copies.md) | buckets have no copy for minutes after an upgrade |
| [late-status](late-status.md) | a late answer made the status page healthy during an outage |
| [leads-1](leads-1.md) | a restored copy joins the original cluster |
| [leads-1b](leads-1b.md) | a failed lookup at the start lasts for the life of the process |
| [leads-2](leads-2.md) | after a future date is corrected, every write is refused |
| [leads-3](leads-3.md) | a pause deleted the shards of a download |
| [leads-4](leads-4.md) | a broken link or a slow clock on the first coordinator stalls a move |
| [leads-5](leads-5.md) | a drive that replaced a hung one was never opened |
| [leads-7](leads-7.md) | `status --safe-to-stop` approves the sources of a handoff |
| [leads-8](leads-8.md) | a restore revives a revoked access key |
| [leads-9](leads-9.md) | small deviations of the S3 API |
| [leads-10](leads-10.md) | on two or three nodes, one wrong clock deletes multipart uploads |
| [leads-11](leads-11.md) | the orphan clean-up outgrew its message |
| [listing-1](listing-1.md) | a node that reached every disk answered all listings with 503 |
| [listing-2](listing-2.md) | a pass is quadratic after the loss of the home set |
| [listing-3](listing-3.md) | every page took 10 s while two groups could not reach each other |
| [listing-4](listing-4.md) | each listing walked a whole block during a mass delete |
| [manual-1](manual-1.md) | a storage node that runs through a restore keeps its cached buckets |
| [manual-2](manual-2.md) | `recover --delete-lost` deletes objects that a move has copied |
| [manual-3](manual-3.md) | a restore that misses more than `P` machines of a set is served as a mix |
| [manual-4](manual-4.md) | a secret that was replaced before the upgrade returns with a restore |
| [manual-5](manual-5.md) | `disk retire NODE` races with itself |
| [manual-6](manual-6.md) | a recovery in a handoff empties a set whose old disks are intact |
| [media-1](media-1.md) | a disk repeats a slow read error after the fault has passed |
| [media-2](media-2.md) | a restart drops a backlog of damage reports while the scrub is slow |
| [media-3](media-3.md) | a restart dropped a requested scrub |
| [media-4](media-4.md) | damage behind a running scrub started no other |
| [media-5](media-5.md) | the slow failures of a drive applied to its replacement |
| [move-file-faults](move-file-faults.md) | Brief file faults during a move, and rebuilds without a pause |
| [nginx-gzip](nginx-gzip.md) | the nginx example compresses HTML objects and weakens their ETags |
| [objects-1](objects-1.md) | an abandoned PUT lands in a bucket that was created again |
| [objects-2](objects-2.md) | batch deletes refuse keys that nobody else writes |
| [objects-3](objects-3.md) | the disks deleted the first stripes of a slow upload |
| [objects-4](objects-4.md) | a rolling restart failed long uploads |
| [objects-6](objects-6.md) | an acknowledged copy is lost to a write that was abandoned before it |
| [operations-1](operations-1.md) | the restore procedure could erase the list of revoked keys |
| [operations-2](operations-2.md) | a power loss shortly after a restore destroys the set |
| [operations-3](operations-3.md) | a full cluster accepted a plan that moved nothing |
| [operations-4](operations-4.md) | a change of `host` orphaned the node's state directory |
| [operations-4b](operations-4b.md) | operations-4b and operations-4c: a renamed node did not find its state directory |
| [operations-90](operations-90.md) | `--rejoined` and `--safe-to-stop` counted on disks that refuse commits |
| [operator-1](operator-1.md) | listings stay frozen after a restore |
| [operator-2](operator-2.md) | keys that a recovery deleted stay listed |
| [operator-4](operator-4.md) | a repeated recovery calls its list complete |
| [operator-5](operator-5.md) | the rolling restart could not change the root key |
| [operator-6](operator-6.md) | `status` counted a node that was shutting down as healthy |
| [operator-7](operator-7.md) | a backup over its original is silently not restored |
| [operator-8](operator-8.md) | one unrestored node stops a restored cluster |
| [operator-9](operator-9.md) | a refused drive takes over its node at a restart |
| [operator-11](operator-11.md) | an unrestored disk of an earlier release deletes restored objects |
| [ordering-1](ordering-1.md) | an abandoned small PUT commits after a partition within its body |
| [ordering-2](ordering-2.md) | a proxy resets small writes on a link with a long queue |
| [ordering-3](ordering-3.md) | a write that is cancelled just after its handshake replaces a later one |
| [ordering-5](ordering-5.md) | a slow small PUT is older than the object that it replaces |
| [ordering-6](ordering-6.md) | a write that is cancelled at a proxy, and whose close is lost, replaces a later one |
| [owners-1](owners-1.md) | a drill with the same cache directory took the original's state directories |
| [owners-2](owners-2.md) | an outdated or empty state directory hid the node's last one |
| [owners-3](owners-3.md) | a node that returned to its first name kept refusing a drive |
| [owners-4](owners-4.md) | a renumbered gateway exited if its state directory was read-only |
| [owners-5](owners-5.md) | a machine that takes the address of an added node does not start |
| [owners-6](owners-6.md) | the machine of a drill under an earlier release revokes keys of the original (open) |
| [owners-7](owners-7.md) | a drill without its own `state_dir` stopped the original |
| [pages-1](pages-1.md) | large pages hold their memory while they queue a second time |
| [pages-2](pages-2.md) | `diff --changed` listed only some rewritten keys |
| [pages-3](pages-3.md) | on four nodes, a sudden rise of the latency sent every page to a walk |
| [placement-1](placement-1.md) | a handoff's verification chases ascending keys |
| [placement-2](placement-2.md) | a backup that was refreshed in place is refused |
| [placement-3](placement-3.md) | concurrent rotations disable a key |
| [placement-4](placement-4.md) | machines from an outdated cluster file replace the added nodes |
| [plans-1](plans-1.md) | a plan during a handoff measured no data |
| [prepares-1](prepares-1.md) | read errors counted as proof that a write had never committed |
| [probes-1](probes-1.md) | a distant proxy reset its own writes |
| [proxied-setting](proxied-setting.md) | an abandoned PutBucketCors set its rules on a later bucket |
| [rack-checks](rack-checks.md) | checks, plans and flags overstated the safety of racks |
| [rebuild-restarts](rebuild-restarts.md) | A brief fault restarted the rebuild of a huge object |
| [recheck-1](recheck-1.md) | a backup of 0.2.0 that is copied over upgraded disks is not refused |
| [recheck-2](recheck-2.md) | two unrelated rollbacks counted as the restore of a whole set |
| [recheck-3](recheck-3.md) | a drill copy took the original cluster out of service |
| [recheck-4](recheck-4.md) | an exhausted disk did not free deleted small objects |
| [recover-before-create](recover-before-create.md) | `recover` reported that formatted nodes had lost nothing |
| [recovery-1](recovery-1.md) | a former machine with a late drive takes its node back |
| [recovery-3](recovery-3.md) | the first `recover --confirm` after damaged journals answers "set is moving" |
| [registers-1](registers-1.md) | two concurrent PUTs share a date that counts as unique |
| [registers-2](registers-2.md) | after a lost SYN-ACK, a proxy's small write is refused as delayed |
| [registers-3](registers-3.md) | a multipart copy onto itself got 503 when it met a purge |
| [rejected-completions](rejected-completions.md) | a repeated completion got 412 from its own object, and a rejected one lost its upload |
| [rejoins-1](rejoins-1.md) | a node behind a rejecting firewall is refused as a copy (open) |
| [rejoins-2](rejoins-2.md) | rejoins-2 and rejoins-5: other sets lack the record of a recovery |
| [rejoins-3](rejoins-3.md) | a reused address keeps a node from its former machine |
| [rejoins-4](rejoins-4.md) | a node that gets its first address back refuses its own drives |
| [rejoins-6](rejoins-6.md) | machines with late empty drives take the names of added nodes |
| [relays-1](relays-1.md) | real clients' dates looked like delays |
| [relays-4](relays-4.md) | behind a load balancer, a known client's write with a short timeout replaces a later one |
| [relocation-space](relocation-space.md) | the payload collector took a full disk offline |
| [renames-1](renames-1.md) | a node returned to its former machine while a handoff needed the newer one |
| [reports-1](reports-1.md) | the slow read error of a small object outlasts its fault |
| [reports-2](reports-2.md) | a retried GET kept a drive on a slow sector |
| [requests-1](requests-1.md) | modification times that fall, stand still or hide an overwrite |
| [requests-2](requests-2.md) | one node with a slow link delayed `ls` by 40 s |
| [requests-3](requests-3.md) | If-Modified-Since gets a stale 304 after a long upload |
| [requests-4](requests-4.md) | a retransmitted DELETE passes a load balancer |
| [requests-5](requests-5.md) | three gaps in the fixes of `diff` and `ls` |
| [requests-6](requests-6.md) | a `diff` that could not open one list kept another |
| [restarts-1](restarts-1.md) | two starts after a rename were refused |
| [restore-absent-disk](restore-absent-disk.md) | a disk that missed a restore deleted restored objects; a revoked key worked for 5 s after the command |
| [restore-partial-as-move](restore-partial-as-move.md) | a restore of only the sets without hash 0 was accepted as a move (it still is with `--keep-access-keys`) |
| [restore-repeated-version](restore-repeated-version.md) | a second restore of one backup repeated its recovery version, so an absent disk deleted restored objects |
| [review-changed-tests](review-changed-tests.md) | Review of the tests that changed after e9d423d |
| [rewrites-1](rewrites-1.md) | six regressions and a gap of the write fixes |
| [rewrites-2](rewrites-2.md) | behind the nginx example, an upload that outlasts its signature gets 403 |
| [rewrites-5](rewrites-5.md) | a proxy that is cut off and paused after congestion delivers an abandoned write |
| [runbooks-1](runbooks-1.md) | a machine brought the revocations of a restore drill into the original |
| [runbooks-2](runbooks-2.md) | `--safe-to-stop` approved a stop that ended all PUTs |
| [runbooks-3](runbooks-3.md) | four mistakes in the manual's procedures ended in misleading advice or none |
| [S1](S1.md) | the private authority could sign any name |
| [s3-reference](s3-reference.md) | answers that differed from S3's |
| [scan-shared-streams](scan-shared-streams.md) | two consumers of one `scan` shared its rows |
| [sectors-1](sectors-1.md) | a large PUT waited for hours for hung drives |
| [sectors-3](sectors-3.md) | a salvage or a rebuild kept reading a slow bad sector |
| [sectors-5](sectors-5.md) | an existing read-only state directory counted as writable |
| [sequences-1](sequences-1.md) | `ls` and `du` failed on a gateway that served plain pages |
| [sequences-2](sequences-2.md) | a given-up drive deletes a bucket in a second recovery |
| [sequences-3](sequences-3.md) | a paused disk made a set ignore three rolled-back disks |
| [sequences-4](sequences-4.md) | a backup that was refreshed in place after drive replacements is refused |
| [sequences-5](sequences-5.md) | a replaced secret works again after restores of two backups |
| [simulation-1](simulation-1.md) | a shard file that is deleted or truncated while it is written passes for a whole one |
| [simulation-2](simulation-2.md) | a ready node refused commits |
| [simulation-3](simulation-3.md) | an intact retired disk counted as blank |
| [simulation-4](simulation-4.md) | a running disk answered from the tables of a restored directory |
| [storage-1](storage-1.md) | a crash loop made intact disks count as older copies |
| [storage-2](storage-2.md) | the count of lost objects outlived them |
| [storage-3](storage-3.md) | many orphans kept a degraded set from healing |
| [storage-4](storage-4.md) | the sample of shard files was always the 128 oldest |
| [storage-5](storage-5.md) | leftover files waited for the rebuild that needed their space |
| [storage-6](storage-6.md) | a failed upload kept its space for 15 minutes |
| [storage-7](storage-7.md) | refused PUTs exhausted full drives |
| [storage-8](storage-8.md) | a shard file that was too long was never rebuilt |
| [storage-9](storage-9.md) | a retirement waited for the write that only it could end |
| [storage-10](storage-10.md) | a brief unmount made every disk discard its index |
| [storage-11](storage-11.md) | a drive that was unmounted during an open was rebuilt on the parent file system |
| [stress-1](stress-1.md) | large PUTs collapsed on saturated drives |
| [stress-2](stress-2.md) | range reads kept each other slow |
| [stress-3](stress-3.md) | slow listings of one key failed another key's first listing |
| [stress-4](stress-4.md) | one key's slow transfers excluded all other keys |
| [stress-5](stress-5.md) | queues were cut too early, and for the wrong key (C4, C6) |
| [stress-6](stress-6.md) | concurrent batch deletes all timed out, and blamed the disks (C5) |
| [stress-7](stress-7.md) | fallbacks added walks to a saturated cluster (C3; fixed in part) |
| [suspects-18](suspects-18.md) | rolled-back drives were served as current after a cache loss |
| [suspects-19](suspects-19.md) | a backup over later files was accepted once Pebble had rotated its MANIFEST |
| [suspects-1](suspects-1.md) | a repeated promise deleted a shard of an acknowledged object |
| [suspects-2](suspects-2.md) | a multipart upload takes effect twice |
| [suspects-3](suspects-3.md) | restored nodes acknowledge writes that they later drop |
| [suspects-4](suspects-4.md) | an adopted table deletes restored data |
| [suspects-5](suspects-5.md) | a table from after 64 cold starts passes for a descendant |
| [suspects-6](suspects-6.md) | PUTs into a bucket that a recovery has lost |
| [suspects-7](suspects-7.md) | a contested key was unreadable without space for its reproposal |
| [suspects-8](suspects-8.md) | deletes failed on a full set with a node down |
| [suspects-9](suspects-9.md) | deletes and listings failed after the free space vanished at once |
| [suspects-10](suspects-10.md) | damage in the last write before a kill revived the overwritten value |
| [suspects-11](suspects-11.md) | two rolled-back drives served old values |
| [suspects-12](suspects-12.md) | cached pages were served beyond parity (partly fixed) |
| [suspects-13](suspects-13.md) | one wrong clock refuses valid tokens, and accepts expired ones |
| [suspects-15](suspects-15.md) | reformatted machines evict the intact added nodes |
| [suspects-16](suspects-16.md) | a rolled-back disk was ready without its shard of a failed PUT |
| [swaps-1](swaps-1.md) | a blank drive took the id of an absent drive that had been swapped |
| [sync-deferred-deletes](sync-deferred-deletes.md) | `sync --delete` kept most deleted objects of a busy bucket |
| [sync-hidden-overlap](sync-hidden-overlap.md) | a bind mount or a second URL hid an overlap, and `sync --delete` removed the source |
| [sync-patterns](sync-patterns.md) | `sync --delete --exclude logs` deleted `logs/a/b` |
| [sync-rewritten-keys](sync-rewritten-keys.md) | the key `/a` overwrote or deleted `a` on MinIO |
| [sync-wrong-deletes](sync-wrong-deletes.md) | a name that could not be freed, a replaced directory and a percentage limit each caused a wrong delete |
| [syncs-1](syncs-1.md) | samtools still exits with 0 after a failed upload |
| [syncs-2](syncs-2.md) | clients mishandle a response that the proxy cuts |
| [syncs-4](syncs-4.md) | more clients that report a failure as a success |
| [syncs-11](syncs-11.md) | behind a load balancer, a write that timed out under packet loss replaces a later one |
| [syncs-12](syncs-12.md) | under packet loss between HAProxy and a node, a write that timed out replaces a later one |
| [T1](T1.md) | every wave of one series lacked 108,000 keys |
| [T3](T3.md) | warnings of damage without any damage |
| [T4](T4.md) | three failed seeds that no script had reproduced |
| [T8](T8.md) | `churn` failed twice, and was changed after each failure |
| [T9](T9.md) | three scenarios were changed after they failed |
| [T10](T10.md) | faults that the simulation dropped after they had made it fail |
| [T11](T11.md) | tests that were changed after the record of cold starts broke them (also V4) |
| [T12](T12.md) | two rules that no broken variant showed to be needed by themselves |
| [T13](T13.md) | the long simulation after 0.3.0, and what random schedules never ran |
| [T16](T16.md) | requests failed on nodes without a fault |
| [tables-1](tables-1.md) | the former machine of a renamed node stands in for it |
| [tables-2](tables-2.md) | restarted disks refuse commits in a partial partition |
| [tables-4](tables-4.md) | a handoff's recovery without survivors revives deleted buckets |
| [tables-5](tables-5.md) | `recover --delete-lost` keeps lost objects while a node is being added |
| [tables-6](tables-6.md) | no `ca.crt` covered the names of `server --s3-domains` |
| [tables-7](tables-7.md) | mounting a drive that missed a start fails some writes |
| [tables-8](tables-8.md) | a dead old machine blocks `recover` during a handoff |
| [tentative-1](tentative-1.md) | a renamed node could not return to a former machine with the same address |
| [tentative-2](tentative-2.md) | a blank drive took the id of a drive that had returned to its first path |
| [tentative-3](tentative-3.md) | a renamed node kept refusing a blank drive that was mounted first |
| [tools-1](tools-1.md) | `ls` jobs on a saturated link timed out together |
| [tools-2](tools-2.md) | hedged reads took the proxy above `--memory` |
| [tools-3](tools-3.md) | behind the HAProxy example, the request after a refused PUT fails |
| [tools-4](tools-4.md) | a rotated key's new secret gets 403 for up to 5 s |
| [tools-5](tools-5.md) | two gaps in the guard of `diff` listed every key as deleted |
| [tools-6](tools-6.md) | `ls` omitted objects at a fractional bound |
| [tools-7](tools-7.md) | a proxy panics after a cold start |
| [tools-8](tools-8.md) | `ls` waited for a paused node after the others had answered 501 |
| [tools-9](tools-9.md) | behind the nginx example, writes get 502 while a node is stopped |
| [transfers-1](transfers-1.md) | behind HAProxy, a small PUT of boto3 that timed out replaces a later one |
| [transfers-2](transfers-2.md) | a delayed batch delete removes the object of a later PUT |
| [transfers-3](transfers-3.md) | queued PUTs of new keys get 503 behind a load balancer |
| [transfers-4](transfers-4.md) | `mc mv` exits with 0 after refused deletes (open) |
| [transfers-5](transfers-5.md) | `100 Continue` passes for the probe of a client |
| [transient-faults](transient-faults.md) | Transient faults: the seeded test, and the audit of destructive calls |
| [upgrade-with-full-state-volume](upgrade-with-full-state-volume.md) | an upgrade with a full state volume served rolled-back drives |
| [V1](V1.md) | the limiter misses the first bounds on fairness (open) |
| [V2](V2.md) | an upload counted toward the limit before its body had arrived |
| [version-leftovers](version-leftovers.md) | interrupted requests left wrong entries in a key's history |
| [version-listing-old-proxy](version-listing-old-proxy.md) | an older proxy listed no history |
| [volumes-1](volumes-1.md) | a bad sector that fails slowly was never repaired |
| [volumes-3](volumes-3.md) | damage in an auxiliary file keeps an intact disk offline |
| [volumes-4](volumes-4.md) | a quarantined file delays every start by 30 s |
| [volumes-5](volumes-5.md) | reports of corrupt shards were dropped |
| [volumes-6](volumes-6.md) | a rebuild into a later generation kept the old file |
| [volumes-7](volumes-7.md) | brief read errors made a new disk ready without its shards |
| [volumes-8](volumes-8.md) | a large PUT failed while healthy drives synced it |
| [volumes-9](volumes-9.md) | `status` showed the scrub of a replaced disk as running |
| [W3](W3.md) | one common object tied a manifest without a scope record to a bucket |
| [W4](W4.md) | `diff` missed an object that changed and changed back |
| [W5](W5.md) | `diff` could miss a moved object under both names |
| [W7](W7.md) | `recover` cannot list every lost object if at most `P` disks survive (open) |
| [W9](W9.md) | `/-/ready` misses a short partition, and `status` called healthy disks slow |
| [watch-hidden-object](watch-hidden-object.md) | an exact pass could lack an object whose deletion had begun |
| [writes-1](writes-1.md) | `s3cmd del --recursive` reports refused deletes as done |
| [writes-2](writes-2.md) | samtools exits with 0 after a failed upload |
| [X1](X1.md) | wrong figures and states on the status page and in `top` |
| [X3](X3.md) | a proxy answers 503 for good once its endpoints are removed |
| [X7](X7.md) | a failed `diff` left the lists of an earlier run |
