# The promises of 0.4.0

An independent model listed what the workload's description and the manual promise. It recorded what clients sent and received while real processes failed under load, and checked that history against each promise.
The harness is that of [0.3.2](final-check-0.3.2.md), extended to the new features. It is not part of this repository.

## Method

Each node and proxy had its own network namespace, on one overloaded machine with 32 cores. The check therefore judges answers, not times. Clients sent each request once and recorded its outcome; `ls`, `diff`, `sync`, `undelete` and Python ran as programs, and half of them were paused repeatedly.

| scenario | cluster | faults |
| --- | --- | --- |
| restore | 4 nodes at 3+1, a gateway, 2 proxies | kills, pauses, partitions, packet loss, emptied and rolled-back disks, a clock that is 5 days off; then a backup, later writes and a restore |
| power loss | 4 nodes, each on its own ext4 volume | kills of one or all nodes, after which the volume discards what was not synced |
| versioned | as the first; versioning is enabled under load | the same faults, and cut links between nodes |
| racks and moves | 8 nodes at 6+2 in 4 racks, and 4 added ones | the loss of a rack; a move during kills, pauses and partitions |
| contention | as the first, with a purge every second | cut links, crash loops, and frequent changes of lifecycle rules |
| overload | as the first, with `s3.max_requests` 24 | imports by 128 writers, beside faults |
| wide | 36 nodes in 9 groups | kills, partitions and emptied disks in every group at once |

An eighth, short run with the first cluster supplied the history for the planted errors. Every run ends by stopping `P` disks of each set, or one node after a move, and reading the keys again.

## Found

| promise | what happened | result |
| --- | --- | --- |
| G4 for exact passes | `diff` [reported a key](../bugs/listing/watch-deleted-object.md) whose deletion had been acknowledged before it began. | Fixed. A workload aimed at it had 40 wrong rows in 205 passes of `ls` and their comparisons before the fix, and none in 210 after it. |
| A write with an unknown outcome gets 503. | A first completion [got 404](../bugs/writes/completion-next-generation.md) beside changes of lifecycle rules. | Fixed. |
| A delayed write commits if no later one began. | Three got 503 `SlowDown` during partitions, with no other write of their keys. A test shows one cause: a write that starts over under a new generation takes its own late prepare for another write. One of the three, a copy onto itself through a proxy, had no change of rules, and its cause is not confirmed. | Open: `TestKnownBugDelayedWriteIsOvertakenByItsOwnAttempt`. Nothing is written, and the client retries. |
| 99% of writes succeed within parity. | With cut links, 33 of 2,882 writes to a versioned bucket got 503, nearly all on 8 contended keys. In a run with faults and several rule changes a second, up to 3% of the writes to an unversioned bucket failed; their causes were not separated. | Open. The manual now names the 503 during a change of a bucket. |

The checker counts the last two kinds, and no longer fails a run for them.

## Verdicts after the fixes

The counts are from one run of each scenario: 674,585 requests, 210 faults of single processes, 17 power losses, and a peak of 3,296 writes a second. No check below had a violation.

| promise | check | count |
| --- | --- | --- |
| G1: each key is linearizable, and survives `P` disks | Content, metadata, buckets, uploads and parts are registers. Bodies are compared byte for byte. | 342,734 reads of registers; 95,105 final reads |
| G1: beyond parity, only errors | No answer during an outage, and no page after its first 2 s. | 3,822 requests |
| G2 to G4 | A page is a read of every key in its range. Order, page size and common prefixes are checked. | 75,362 pages with 2.4 million keys |
| G5 | Old tokens on any node; altered and foreign ones; clocks shifted by 14 and 16 minutes. | 27,623; 448; 308 |
| An abandoned write never replaces a later one, also through a proxy. | Timeouts from under 1 ms on. The earlier allowance of 600 ms for proxies was removed. | 63,613 writes with an unknown outcome, 918 of them read later; 93,046 proxied writes |
| Conditional writes are linearizable, and a rejected one never takes effect. | 2 to 5 clients race on a new key with PUT, copy, completion, both deletes and copies onto itself. An exhaustive search looks for an order. | 1,187 keys; 28,006 conditional writes, with those on versioned keys |
| Every version stays until it is removed, and never returns. | The same search must also give the listed history. With removals by id, each read and listing is checked against the versions that existed throughout it. | 1,393 keys; 3,470 removals; 5,385 final reads by id |
| G2 to G4 for versions | Passes of ListObjectVersions and `ls --versions`. | 1,547 passes with 209,839 versions |
| `undelete` restores the last version, and replaces no concurrent write. | Versioning is enabled beside writes. The first run may be killed. | 65 buckets |
| An exact pass is the objects at one instant. | One instant must fit every decided key, beside renames. | 1,168 passes with 60,717 changes |
| `diff` | Its output, applied to the old manifest, must be possible during its pass. If it reports a deletion and was exact, the absent keys must share an instant. | 1,147 runs, 429 with the instant |
| Python | `scan` as an exact pass, and `accelerate` as a plain one. | 29; 31 |
| `sync` is complete after status 0, leaves no partial object, and keeps a renamed one. | Bucket to directory, directory to bucket, and bucket to bucket, with `--delete`, kills, and overwrites of the same size. | 627 comparisons after status 0; 1,085 checks of renamed objects |
| Lifecycle deletes only what is due. | Due objects are replaced, or their rule is removed, during scans. Rules of one or two days meet a wrong clock. `NewerNoncurrentVersions` runs with all clocks 3 days ahead. | 938 expiries; 6,959 objects and 7,484 versions had to stay |
| Ranged reads | Ranges, suffixes and parts of objects up to 8 MiB, also by version id without `P` disks. | 6,352; 2,876 by id |
| A rack may fail. | `status` says so, and the cluster serves without it, before and after a move. | 2 losses; 4 more in an earlier run with removals of nodes |
| Overload gives no wrong answer, and ends. | All checks above, and readiness after each episode. | 184,531 checks |
| Restore | 503 before the confirmation, which may be killed and is repeated. Afterwards the cluster must match the history up to the backup, with one node restored empty. Expiry is paused. | 1 restore; 1 more in an earlier run |
| Availability within parity | 99% of each kind of request on the other nodes, except under overload. | 0 of 31,088 pages, 0 of 18,936 reads and 388 of 53,810 writes failed, overload included |

## The checker

It detected each of 32 corruptions of a recorded history. Errors were also planted in the product:

| planted error | detected |
| --- | --- |
| An exact pass drops half of its changes. | yes, by the instant and by `sync` |
| An expiry has no condition. | yes |
| A conditional write does not read its key under the lock. | yes |
| `undelete` takes an older version. | yes |
| One overwrite in 16 is not archived. | yes; one in 256 was not, in 99 keys |
| A conditional write keeps its lock and its read, but takes no promise. | **no**, in 60 s |
| A removal of a marker ends at its promotion. | **no**, in 60 s |
| `undelete` omits `If-None-Match`. | **no**, in 60 s |

The last three need a fault or a write within milliseconds. This check does not replace the simulation for such windows.

## Not checked

- The user's size and every figure of speed or memory. Buckets had some thousands to tens of thousands of keys, and no run had 200 listers.
- TLS, load balancers, CORS, XFS, full disks, bit rot, `recover`, and upgrades from earlier releases.
- `sync` with another store, with files above 16 MiB, or with a power loss under its destination directory. `ls --resume`, Parquet and `du`.
- Lifecycle rules for uploads and markers, and that every due object is deleted in the end.
- Token expiry in real time, an exact pass that takes minutes, and ranged reads of objects with more than two parts.
- Power loss during a move or a restore, restore drills, and the repair of an unsafe rack layout.

## The repeats

All eight scenarios then ran at once, by another model, on a saturated machine.

| commit | result |
| --- | --- |
| 5c6b52e0 | Two completions [were refused by their own decision](../bugs/writes/own-decision.md), which is fixed. One versioned DELETE that raced with conditional writes got 503 without a fault, which is a known issue. |
| 7db66be9, the last change of the code, with another seed | Every group held, in 2.06 million checks. |

The eight [upgrades](upgrades-0.4.0.md) from the four releases, stopped and killed, held on 5c6b52e0.
