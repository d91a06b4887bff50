# Decisions: writes and objects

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
| [announcements](announcements.md) | Late markers and expiries: the prototype that failed, and a promise on the entry. |
| [enabling-and-failed-writes](enabling-and-failed-writes.md) | Why the enabling of versioning syncs and retires disks. |
| [request-identity](request-identity.md) | The removal of `null`, and commits across generations of a bucket. |
| [lifecycle](lifecycle.md) | Fenced rules, the time of a record, and a strict parser. |
| [ranged-reads](ranged-reads.md) | The header cache, slices of blocks, and inline objects of 512 KiB. |
| [download-cpu](download-cpu.md) | Fewer copies and calls in large downloads. |
