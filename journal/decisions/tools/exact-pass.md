# A pass that is exact at its end

## Problem

A pass reads its blocks at different times, so it can miss a renamed object under both names ([W5](../../bugs/tools/W5.md)). A sync that deletes by such a pass can remove the only copy.
The change feeds know what was written meanwhile. The design had to hold for 200 jobs on 40 million keys under 3,000 to 10,000 writes a second. [The manual](../../../docs/reference/block-api.md#watches) has the protocol and its argument.

## Following the feeds

Only the last option was built. The figures of the others are estimates.

| option | cost | result |
| --- | --- | --- |
| Keep each block's proof, and renew it every 10 s | 89,000 queries a second. A query over 256 changes old scans the holder's tree for its range. | too many queries |
| Merge the proofs of adjacent blocks | Proofs of different feeds do not merge. A wide range meets the limit of 8,192 changes, and scans up to 100,000 entries under the holder's lock. | needs a new operation anyway |
| One watch for the prefix, opened before the grant | 400 calls a second. The holder reads its queue from the watch's clock, so the cost is that of the changes. | chosen |

A watch needed four things that a block does not, because it cannot be walked again:

- **Parts.** A long result ends at a clock, instead of counting as not covered. A watched holder also reads up to 16 replies of a disk's backlog, where it used to skip after one.
- **Renewal.** A block keeps the clock of its walk, so it is lost once more than `P` disks have restarted, and its standby's position is evicted after 100,000 writes. A watch adopts newer positions. It may do so only one call later: a key that is unstable on the holder can be stable on the standby before the new position, and would never be reported after a failover.
- **Asking the standby.** I expected the hedge to cover a restarted holder. It answers "not covered" at once, so no hedge starts. The test of a rolling restart found that.
- **Another queue.** As a listing, a call waited behind the blocks of its own access key. With 200 jobs, 199 were exact, one timed out, and up to 23,585 keys were undecided. The figures after the change are below.

Resolving unstable keys in a second round of every call would have cost a quorum read for most writes in flight. The next call resolves them instead, 500 ms later, when nearly all are stable.

At first a pass that lost its watch was not read again. Only a whole new pass would do, since one gap covers every range, and `ls` may have sent its rows down a pipe. [It now is](watch-failover.md), and a call no longer races the standby.

## One instant

My first plan was to apply the state that the last call reports for each key. That is no snapshot. If the group of `a` is polled, `z` is then renamed to `a`, and the group of `z` is polled, the object is lost under both names again. With that rule the test against a recorded history fails.
Two reads fix the instant between them for every key that the second does not name. For the others no instant can be known without a fence on all writes, so they are kept: a deletion in the second read does not count.

One hole remained. An object that is renamed twice between the reads has, at the final instant, a name that neither read sees alive. Repeating the read until no such name appears would never end beside a queue or a lock file. So the holder keeps the last object of each entry, about 10 MB more for a full feed.
It counts only once more than `P` disks have reported an object, or else a paused disk that stores an old write late would bring back a key that was deleted before the pass.

## Where the changes go

| option | result |
| --- | --- |
| Rewrite the manifest | Doubles the work of every pass under writes, and is impossible in a pipe. |
| A third file | Users already forget the second ([pages-2](../../bugs/tools/pages-2.md)). |
| Parquet's footer | Every reader loads it, and 15 minutes of 10,000 writes a second are over 1 GB. |
| The scope record, streamed; in Parquet, before the footer | Chosen. pyarrow and DuckDB read such a file as before. |

A stale scope file with the same keys would apply another pass's changes, so a record with changes also has a digest of the ETags.

`diff` learns of a change after its merge has passed the key, and then needs the other side's entry. Reading that side again is impossible for a pipe or a live bucket. Spooling whole entries would take about 60 bytes a key.
It spools 16 bytes instead: 48 bits of the name's hash, which must differ only within a chunk of 64, 48 bits of the ETag's hash, and the time. A changed key is misjudged with a probability of about 2^-42.

## Measurements

12 node processes in three groups at 3+1, on tmpfs, with 2 million keys. Nodes and clients shared 32 cores with other work, at load averages of 40 to 200, so wall times are noisy.

Client CPU seconds, median and range of 7 runs in turn with 0.3.2:

| command | writes a second | 0.3.2 | now |
| --- | --- | --- | --- |
| `ls` to text | 0 | 1.84 (1.78 to 1.97) | 1.82 (1.78 to 1.85) |
| | 3,000 | 1.93 (1.75 to 2.14) | 1.80 (1.71 to 2.03) |
| `ls` to Parquet | 0 | 2.45 (2.35 to 2.75) | 2.56 (2.38 to 2.79) |
| | 3,000 | 2.22 (2.00 to 2.91) | 2.37 (2.08 to 2.52) |
| `diff` of Parquet and the bucket | 0 | 2.08 (1.91 to 2.23) | 2.38 (2.25 to 2.43) |
| | 3,000 | 1.93 (1.82 to 2.06) | 2.18 (1.86 to 2.39) |

The sorter alone, fed random keys of 100 bytes, had a heap of 22 MiB for 0.9 million changes and 24 MiB for 9 million, whose final merge took 5.6 s.

In the table, median wall times rose by at most 0.08 s, of 0.5 to 1.1 s.

`scripts/measure_exact_passes.py`, one run each. No exact pass contradicted the recorded renames.

| jobs at once | writes offered a second; acknowledged | exact | slowest | most undecided keys |
| --- | --- | --- | --- | --- |
| 50 | 3,000; 100% | 50 of 50 | 5.9 s | 128 |
| 50 | 10,000; 96% | 50 of 50 | 12.7 s | 504 |
| 5, while 10 nodes were killed and 5 paused, one every 5 to 7 s | 3,000; 99.97% | 395 of 400 | 5.0 s | 1,514 |
| 200 | 3,000; 96% | 199 of 200 | 72 s | 23,585 |
| 200, after watches left the listings' queue | 3,000; 93% | 200 of 200 | 31 s | 4,601 |

The two runs with 200 jobs had different background loads, so they do not isolate that change. In its test, a watch waited 2.8 s without it and not at all with it.
The five passes under faults reported a gap, whose cause I did not trace. 40 million keys, and more than three groups, have not been run under load.
