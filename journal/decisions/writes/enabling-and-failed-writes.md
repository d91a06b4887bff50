# Failed writes before the enabling of versioning

**Problem.** A write of the unversioned generation that one absent disk has stored replaces the version `null` when that disk returns ([markers-1](../../bugs/writes/markers-1.md)). The enabling should still work while up to `P` disks of a set are absent.

**Decision.** Before the enabling is acknowledged, every set in which the bucket has an object is *settled*: what any disk has stored is put on a quorum, and the disks that stay absent for 8 s are retired. A retired disk returns as if blank, so what only it had is void.

## Options

All but the last two were rejected by reading.

| option | verdict |
| --- | --- |
| Let a disk archive the head that a late record replaces. | A lagging disk cannot tell a failed write from an acknowledged one that it has missed, and would archive what that had replaced. A late PUT also has the id `null` itself. |
| Let disks refuse the write-back of a fenced generation. | The same: an acknowledged write must still reach the disks that lack it. And a reader that sees the higher version could never finish. |
| Count an old record only if more than `P` disks of a quorum have it. | A record on `P + 1` disks is then void for one quorum and valid for the next. Walks, feeds and healing would all need the rule. |
| Get a promise whenever a version `null` is read. | A listing would write once for each key. |
| Find the failed writes by their prepares, and exclude each. | It works for a PUT. A DELETE leaves only a hash of its key in memory, and a durable trace would cost every DELETE a sync. |
| Wait until every disk is back. | Safe, but one dead drive would block the enabling for an hour. |
| Settle before the decision. | Built first, and withdrawn: see below. |
| Settle after the decision, before the response. | Chosen. No request waits for it, and it adds no rule to disks, reads or the format. |

## The first form blocked the bucket

It settled behind the fence, before the decision, so that no bucket was ever versioned and unsettled. The guess was that a sync takes a fraction of the 2 s after which waiting requests abort an enabling. An independent model's test refuted that within the hour.

| case | first form | now |
| --- | --- | --- |
| writes, and one disk 200 times slower (links-1) | no answer in 40 s, and the bucket was blocked for 2 s again and again | 200 after 2.1 to 4.4 s in nine runs; no read blocked |
| the gateway misses one node (links-2) | 503 after 25 s | 200 after 2.6 s |
| during an import (links-4) | the script failed | 200 after 3.8 s; no read blocked |

Three changes were needed.

1. **Settle after the decision.** The objection had been that every repeated PutBucketVersioning must then settle, and might retire disks. But a purge settles a set too, and its floor shows that. This alone ended the blocking, and still gave 503 with the slow disk.
2. **Let a node of the set do it.** The first try called them in turn, and waited 25 s for a silent one. It now chooses among those that have just answered. After a failure the gateway tries itself, because with two cut links it can be the only node that reaches every disk (announcements-3).
3. **Do not wait until the slow disk has everything.** It needs only the fence, and the others need what it alone has. Choosing those changes by the logs was not enough: 307 of 461 seemed to be on a minority, because the slow disk logs a change after the others' cursors have passed it. A lookup on a quorum now excludes them, and the last check writes nothing.
   On a busy machine, 3 of 14 runs still got 503: each write of that disk took 2 to 15 s, and the repair of a few writes in flight waited for a second one. The repair now involves only their holders and the fastest quorum. The one write of the fence remains, so a disk that needs over 25 s for it still causes a 503.

## Cost

An empty bucket, the usual case, costs one scan of each set. With a disk absent, any other takes 8 s longer. The retired disk compares all records when it returns, keeps its payloads, and counts as lost until it has caught up.
So a key with `--manage-versions` can cause a retirement, though only under the conditions of `disk retire`. There are two new calls, in RPC protocol 7.

The enabling gets 503 after 25 s if no node reaches all disks of a set, if a disk answers but does not vote, or if fewer than `Q` are healthy beside an absent one.

## What remains

- Between the decision and the first 200, or the next purge, a failed write can still replace a version `null`. A client that takes GetBucketVersioning for a success after a 503 is exposed for that long.
- A set without an object of the bucket is not settled. There, one failed PUT can appear as the version `null`, and a second failed write of that key on another absent disk can replace it.
- The disks that a move is filling are not synced. One that has copied a failed write from a disk that is then retired was not tested.
