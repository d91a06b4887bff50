# Fault tests from outside

The checker and the scenarios were written from the guarantees alone, before a cluster existed, by a model that wrote none of the protocol code.

## How to check a history

| problem | choice | rejected |
| --- | --- | --- |
| Failed writes never return, and n of them make Porcupine search 2^n subsets | A failed put that nobody saw is dropped, and one that was seen ends at its first observation. Failed deletes are interchangeable, so the model counts them | Giving failed writes a deadline: a write on a minority of disks can surface at any time, so that would report false violations |
| A run lists millions of entries | Entries are interned, at 4 bytes for each occurrence. Values are unique, so only the first observation to end and the last to start are kept | Storing pages as text |
| After one failed delete, the interval check can never again call that key missing | Listings also go into Porcupine, as reads between the start of the pass and the page. Stable and write-once keys cover durability | The interval check alone. It remains, for its precise messages |
| Bucket races | A successful DeleteBucket is recorded as an empty listing, and `NoSuchBucket` as an absent key | A model of the whole bucket, which cannot be partitioned by key |
| A paused node would soon block every client that picks endpoints uniformly | Each request goes to an endpoint with the fewest in flight | Telling the clients about the faults, which would stop testing the faulty nodes |

The reductions gave the verdict of a plain Porcupine register on 100,000 random histories. Loading and checking 152,000 operations and
8.3 million listed entries takes 16 s. The tests run the tool against ten deliberately broken in-memory stores. It also ran against
MinIO, where its reports say little: MinIO's V1 markers carry a cache id, and the checker takes a marker for a key.

## Local runs

One 32-core AMD EPYC machine, tmpfs, seed 1. The runs had 8 or 10 cores, shared with other work at a load average of 40 to 170, so
their times are upper bounds. The product changed between runs, so each scenario was started by itself, and `--scenario all` never ran on one commit. 30,000 stable keys unless stated; fewer only to save time, and never after a failure.

| scenario | 6+2 on 4 nodes | 12+4 on 16 nodes | notes |
| --- | --- | --- | --- |
| `quick` | pass | | also passes at 3+1 in `go test`: 84 s on 2 shared cores |
| `kill`, `terminate` | | pass | 20,000 keys |
| `pause`, `kill-all`, `partition`, `beyond-parity`, `random` | | pass | a silent outage is refused within 16 s |
| `paused-gateway` | | pass | also on 8 nodes, where 18 to 39 of 64 paused writes failed in each round |
| `clock-skew` | | **fail**, then pass | see below |
| `unreachable-then-lost`, `restored-disk` | | pass | |
| `replace-every-disk` | | pass, twice | 4 disks healed in 24 to 39 s, then in 23 to 30 s |
| `wiped-set`, `full-disks` | pass | pass | 10,000 keys at 12+4 |
| `swapped-disks` | **fail** | pass | see below; 10,000 keys at 12+4 |
| `bit-flips` | interrupted | pass | 10,000 keys; 206 files corrupted |
| `slow-disks` | | pass | 10,000 keys |
| `small-cache`, `cache-loss` | pass | pass | 20,000 keys at 12+4 |
| `cache-volume`, `tokens` | pass | not run | |
| `token-real-clock` | pass | not run | 20 operations and 5 pages a second |
| `churn` | pass | not run | 1.0 to 1.2 GB in each of the last 10 rounds of 62 MiB; deleted shard files are kept for 20 s |
| `overload` | **fail** | **fail**, then pass | see below; peak 442 MiB resident |
| `stalled-clients` | pass | pass | peaks of 468 and 366 MiB |

Not counted: `kill` twice (passed) and two runs that were abandoned, all with a binary in which healing was not yet wired in.

## Real machines

16 one-core VMs with 2 disks each (two sets of 12+4) and a two-core client, commit 5acdebc, 13 minutes, 3.9 core-hours. A power loss drops
unsynced writes. VM speeds vary by up to a factor of 2. Counts are requests that began and ended in the window, from the fault until the next one,
on the nodes without the fault. The capped disks' own nodes are included.

| run | fault | writes, reads, pages that succeeded | failed | slowest |
| --- | --- | --- | --- | --- |
| 1 | 4 nodes lose power | 3,475, 2,567, 1,922 | 0 | 2.2 s |
| 1 | 4 are partitioned | 4,272, 3,100, 2,154 | 0 | 1.9 s |
| 1 | 4 cannot send | 3,808, 2,719, 2,147 | 0 | 3.2 s |
| 1 | 4 cannot receive | 4,558, 3,350, 2,123 | 0 | 1.6 s |
| 1 | 4 are paused | 4,480, 3,272, 2,250 | 0 | 1.3 s |
| 1 | 4 have disks capped at 20 IOPS | 3,757, 2,769, 1,969 | 0 | 2.1 s |
| 1 | those lose power | 2,624, 1,972, 1,422 | 0 | 1.4 s |
| 1 | 4 others lose power and are wiped as those return | service after 2.0 s | | |
| 1 | all lose power, three times, the last 3 s after a restart | service after 1.2 and 1.7 s | | |
| 1 | two halves | 0, 0, 0 | 306 | 5.9 s |
| 2 | clocks at -1 h, 0 and +1 h throughout; 4 and then 4 others lose power | 5,302, 4,136, 2,632 | 0 | 1.7 s |
| 2 | clocks jump by 2 h; all disks capped at 300 IOPS | 5,212, 4,044, 2,274 | 0 | 2.2 s |
| 2 | all lose power while capped | service after 1.5 s | | |
| 2 | 4 have 20% packet loss and 100 ms delay | 3,058, 2,292, 900 | 0 | 5.3 s |
| 2 | all are paused for 8 s; then 4 lose power for good, and every key is read | 5,527, 28,282, 2,543 | 0 | 1.7 s |

Run 2's counts omit tokens that the skewed clocks expired. Neither history has a violation: 151,749 and 89,923 operations, 1,009 and 972 complete passes.
Run 2 still ended as FAIL, because the tool's final listing sent a token to a node an hour ahead. It was not repeated.

## Failures and findings

| finding | cause | fix |
| --- | --- | --- |
| `overload`: a 2 MiB PUT got a reset, not 503 | net/http closes a socket that has over 256 KiB of unread body | product: the handler discards the body first |
| `overload`, next run: a PUT got EOF | a client that was descheduled for 1 s was evicted as stalled, with no response | product: an evicted upload gets 503 `SlowDown` |
| One large write in about 3,000 failed while 4 disks healed, in two runs that still met the 99% | the stream dropped a slow voter in favor of disks that did not vote yet, and the prepare gave up on late disks although `k` could not drop | product: both; no such failure in the next `replace-every-disk` |
| VM logs: "too few intact shards" for keys that had just been deleted, and 1,948 "payload is damaged" with no damage | the healer trusted its own disk's record, and counted payloads that it already knew to be missing | product: an object counts as lost only if it still wins by quorum, and reports of known missing payloads are ignored |
| A failed overwrite on an absent disk could make a key unreadable after more than P replacements. The simulation found it, and it was about to be documented as a limit | healing rebuilt only committed shards | product: it rebuilds prepared shards too |
| `swapped-disks`: 0 of 0 requests succeeded | test: a phase of zero length | the read of every key has a phase of its own; same thresholds |
| `clock-skew`: up to 10% of pages got "token has expired" | test: G5 needs clocks within 30 s, but the availability check counted those answers | only that explicit error, on a token, under skew, is exempt; the final read now runs under skew as well. A second model reviewed the change |
| VM run 2: the final listing failed | tool: the same cause | under skew it stays on one endpoint |

Wrong guesses: that Porcupine would be the slow part of a run (reading every key back is), and that a shard with a bad checksum in the VM logs
meant a missing `fsync` (the timestamps match uploads that a partition cut off on that disk).

## Every scenario on one commit

12+4 on 16 nodes, `--seed 11`, the default load, each cluster alone on an 8-core AMD EPYC VM with ext4. The 26 scenarios are those of `all` and `token-real-clock`.

| commit | result |
| --- | --- |
| the tree of bd714ba, before its rebase | 25 pass, with no failed request in a phase that expects availability. The check of `churn-long` was stopped after 6 minutes at 11 GiB |
| 97bf6e6 | **All 26 pass**, with no such failure |
| 0699935 | **All 26 pass**, with no such failure |

| finding | cause | fix |
| --- | --- | --- |
| 503 with at most P disks out | a disk restarted between prepare and commit, or a paused gateway lost its calls | product: one retry while a quorum is reachable. A new counter could overtake a later write (a mutation shows it), so the retry keeps the counter and takes the adjacent write id |
| `overload` peaked at 509 of 512 MiB | re-encodes bypassed the download budget; each stream kept a block of scratch space; small uploads inherited large pooled buffers; a shard block's header doubled its frame | product: all four, not measured separately. Seven runs peaked at 444 to 455 MiB; the kernel's high-water mark, read in three, was 456 to 458 |
| An evicted upload could get no response | the interrupt came just after the transfer | product: e395a8d |
| A 503 after the end of an outage satisfied that phase | test | it must arrive during the phase |
| The check of `overload` took 100 s; on the shared machine it was stopped after 8 minutes | tool: queued puts of one key overlap for seconds, and Porcupine tries their orders | a put and its reads are narrowed to their first return and last call: 3.4 s for the same history |
| The check of `churn-long` did not finish | tool: each pass added a step for each of 200,000 deleted keys | an absence that every order implies is dropped: 1.4 GiB and about 4 minutes, since each pass still visits each deleted key |

After each reduction, 1,000,000 random histories had the verdict of a plain Porcupine register; the second comparison included listings.
[churn.md](../disks/churn.md), [flaky-tests.md](flaky-tests.md) and [simulation.md](simulation.md) have the other findings of these runs.

## Real machines again

The same shape, with the relay, the retry and digest scans; purges every 10 s. Runs 3 and 4 are at c017ccc. Run 5 is at 97bf6e6, which adds shared
fresh walks and the standby feed. Runs 4 and 5 have clocks at -1 h, 0 and +1 h throughout, and their counts omit the tokens that this expired.
**All three pass**: 216,499, 157,121 and 193,755 operations; 1,767, 1,746 and 2,377 complete passes.

| fault | requests that succeeded, run 3 / run 5 | failed | slowest, s |
| --- | --- | --- | --- |
| 4 nodes lose power | 16,062 / 15,117 | 0 | 2.2 / 1.9 |
| 4 are partitioned | 11,182 / 10,344 | 0 | 1.6 / 2.1 |
| 4 cannot send | 12,061 / 11,610 | 0 | 1.1 / 1.1 |
| 4 cannot receive | 11,379 / 11,581 | 0 | 1.1 / 1.2 |
| 4 are paused | 13,460 / 12,967 | 0 | 1.2 / 0.8 |
| 4 have disks capped at 20 IOPS | 9,791 / 10,152 | 0 | 1.0 / 1.1 |
| those lose power | 14,781 / 7,338 | 0 | 0.6 / 0.6 |
| 4 others lose power and are wiped as those return | service after 2.3 / 2.2 s | | |
| all lose power, also 3 s after a restart | service after 1.2 to 1.3 s | | |
| two halves, from 3 s after the split | 0 / 0 | 157 / 197 | 12.1 / 14.6 |

| fault in run 4 | requests that succeeded | failed | slowest, s |
| --- | --- | --- | --- |
| 4 lose power | 13,467 | 0 | 0.9 |
| 4 cannot send | 12,747 | 0 | 0.9 |
| clocks jump by 2 h; all disks capped at 300 IOPS | 14,764 | 0 | 1.0 |
| all lose power while capped | service after 4.6 s (1.5 s in run 2; not investigated) | | |
| 4 have 20% packet loss and 100 ms delay | 14,234 | 0 | 1.6 |
| all are paused for 8 s | 9,609 | 0 | 8.7 |
| 4 lose power for good, and every key is read | 57,585 | 0 | 0.9 |

Run 3's logs have five "corrupt shard" warnings, for two large uploads at the end of a partition, and ten "payload is damaged" within seconds of a restart.

## Not covered

- `unreachable-then-lost` cannot stop healing, so it loses the other disks before the unreachable ones return.
- The scenarios with "block owners and group walkers in mid-page" hit every node in turn under load; they do not aim at a role. The simulation does.
- Local kills keep the page cache. Only the VM runs and the simulation test `fsync`.
- No local run had more than one group. The simulation has two.
- The last VM run predates the stored mark of a restored disk, and the changes between 97bf6e6 and 0699935.
- Nothing here ran `shardwalk recover` or waited for a retirement.

## `overload` can end without a verdict

On 32 cores, with a cgo build of 966aee6, `overload` printed FAIL with no violation in 3 of 13 runs. In two, the linearizability search for one hot key had not finished when
a limit of 100 s on the whole run ended it. The first run's message was not kept; its duration fits the same cause. Up to 1,000 concurrent listings observe such a key.
The search is not fixed, and those three histories were not saved, so they remain undecided.
Twelve further runs, made to save such a history for a second checker, all passed. All runs but the first two had 6,000 keys.
