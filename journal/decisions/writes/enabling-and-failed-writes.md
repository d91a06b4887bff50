# Failed writes before the enabling of versioning

**Problem.** A write of the unversioned generation that one absent disk has stored replaces the version `null` when that disk returns ([markers-1](../../bugs/writes/markers-1.md)). The enabling should still work while up to `P` disks of a set are absent.

**Decision.** Before the versioned generation is decided, every set in which the bucket has or can get an object is *settled*: what any disk has stored is put on a quorum, and the disks that stay absent for 8 s are retired. A retired disk returns as if blank, so what only it had is void.

## Options

All but the last three were rejected by reading.

| option | verdict |
| --- | --- |
| Let a disk archive the head that a late record replaces. | A lagging disk cannot tell a failed write from an acknowledged one that it has missed, and would archive what that had replaced. A late PUT also has the id `null` itself. |
| Let disks refuse the write-back of a fenced generation. | The same: an acknowledged write must still reach the disks that lack it. And a reader that sees the higher version could never finish. |
| Count an old record only if more than `P` disks of a quorum have it. | A record on `P + 1` disks is then void for one quorum and valid for the next. Walks, feeds and healing would all need the rule. |
| Get a promise whenever a version `null` is read. | A listing would write once for each key. |
| Find the failed writes by their prepares, and exclude each. | It works for a PUT. A DELETE leaves only a hash of its key in memory, and a durable trace would cost every DELETE a sync. |
| Wait until every disk is back. | Safe, but one dead drive would block the enabling for an hour. |
| Settle before the decision. | Built first, and withdrawn: see below. |
| Settle after the decision, before the response. | The second form. No request waited for it, but the bucket was versioned and unsettled meanwhile. |
| Settle before the decision, while reads go on. | Chosen: see [the third form](#the-third-form). |

## The first form blocked the bucket

It settled behind the fence, before the decision, so that no bucket was ever versioned and unsettled. The guess was that a sync takes a fraction of the 2 s after which waiting requests abort an enabling. An independent model's test refuted that within the hour.

| case | first form | second form |
| --- | --- | --- |
| writes, and one disk 200 times slower (links-1) | no answer in 40 s, and the bucket was blocked for 2 s again and again | 200 after 2.1 to 4.4 s in nine runs; no read blocked |
| the gateway misses one node (links-2) | 503 after 25 s | 200 after 2.6 s |
| during an import (links-4) | the script failed | 200 after 3.8 s; no read blocked |

Three changes were needed.

1. **Settle after the decision.** The objection had been that every repeated PutBucketVersioning must then settle, and might retire disks. But a purge settles a set too, and its floor shows that. This alone ended the blocking, and still gave 503 with the slow disk.
2. **Let a node of the set do it.** The first try called them in turn, and waited 25 s for a silent one. It now chooses among those that have just answered. After a failure the gateway tries itself, because with two cut links it can be the only node that reaches every disk (announcements-3).
3. **Do not wait until the slow disk has everything.** It needs only the fence, and the others need what it alone has. Choosing those changes by the logs was not enough: 307 of 461 seemed to be on a minority, because the slow disk logs a change after the others' cursors have passed it. A lookup on a quorum now excludes them, and the last check writes nothing.
   On a busy machine, 3 of 14 runs still got 503: each write of that disk took 2 to 15 s, and the repair of a few writes in flight waited for a second one. The repair now involves only their holders and the fastest quorum. The one write of the fence remains, so a disk that needs over 25 s for it still causes a 503.

## The third form

The second form left two cases, which both reproduced on real processes.

| script | case | second form | now, in 3 runs each |
| --- | --- | --- | --- |
| markers-1b | A client reads the version `null` as soon as GetBucketVersioning says `Enabled`. | 8 of 8 lost | 0 of 8 |
| markers-1c | Two failed PUTs of one key, on two absent disks of an empty bucket at 6+2. | 1 of 1 lost | neither appears |

The order is that of the first form again, with three changes against its blocking.

1. **Settle twice.** The first settlement has no fence, and takes the long waits: 8 s for an absent disk, and any catch-up. If it fails, nothing has been blocked.
2. **Reads go on behind the fence.** The state *enabling* gives them the next generation, which a second fence ends just before the decision. Writes keep the fenced number, so the disks refuse any path that forgets the difference. No stored format changes.
3. **Writes wait for 12 s, not 2 s,** before they abort it, and the enabling gives up after 10 s. So one request blocks them once. The 12 s count from a node's first wait: with a timer for each request, clients with a shorter timeout would never end the enabling of a dead gateway.

A set is skipped only if a quorum has no prepare of the bucket, and then no object. Always settling would be simpler, but each new bucket would retire the disks of a node that is down.

These were rejected by reading:

| option | verdict |
| --- | --- |
| Keep history from the decision on, and hide it until the sets are settled. | History would grow unseen if the enabling never ends, and every response would need a third mode. |
| Give each write of a transitional generation a promise, and exclude the failed ones by quorum. | No write would wait for a slow disk, but it is a third write protocol. |
| Retire a disk that is slow to take the fence. | One sync of 2 s would cost a comparison of all its records. |

**Wrong guess.** 10 s was meant to cover the retirement of a disk that disappears between the two settlements. In the simulation it does not, so that request gets 503, and its repeat succeeds.

## Cost

Four nodes at 3+1 with 8 writers, on 5 cores and a drive that other programs used:

| case | longest PUT, second form | now | enabling, now |
| --- | --- | --- | --- |
| no fault, 3 runs | 0.01 to 0.02 s | 0.02 to 0.04 s | 2.0 to 2.1 s |
| one disk 200 times slower | 0.01 to 0.03 s, in 3 runs | 0.16 to 1.54 s in 20 runs, and **10.05 s in one** | 2.4 to 3.7 s, and 503 in that run |
| one disk 5,000 or 40,000 times slower, one run each | 0.4 s | 10.3 and 10.6 s | 503, as in the second form |

No GET took over 0.16 s. The cause of the one 503 was not traced; one sync of 50 ms on the shared drive would explain it. During an import, the enabling took 4.6 to 5.4 s.

A gateway that dies behind its first fence blocks the bucket's writes for 12 s instead of 2 s, and its reads no longer. An empty bucket costs four calls to each set. With a disk absent, any other takes 8 s longer. The retired disk compares all records when it returns, keeps its payloads, and counts as lost until it has caught up.
So a key with `--manage-versions` can cause a retirement, though only under the conditions of `disk retire`. There are two new calls, in RPC protocol 7.

The enabling gets 503 after 25 s if no node reaches all disks of a set, if a disk answers but does not vote, or if fewer than `Q` are healthy beside an absent one. The bucket is then unversioned, and a request for a versioned bucket succeeds at once.

## What remains

- Release 0.4.0 settled nothing, so its versioned buckets are exposed until the next purge.
- The disks that a move is filling are not synced. One that has copied a failed write from a disk that is then retired was not tested.
