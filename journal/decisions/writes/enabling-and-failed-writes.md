# Failed writes before the enabling of versioning

**Problem.** A write of the unversioned generation that one absent disk has stored replaces the version `null` when that disk returns ([markers-1](../../bugs/writes/markers-1.md)). The enabling should still work while up to `P` disks of a set are absent.

**Decision.** Before the versioned generation is decided, every set in which the bucket has an object is *settled*: all its disks are synced, and those that stay absent for 8 s are retired. A retired disk returns as if blank, so what only it had is void.

## Options

All but the last were rejected by reading.

| option | verdict |
| --- | --- |
| Let a disk archive the head that a late record replaces. | A lagging disk cannot tell a failed write from an acknowledged one that it has missed, and would archive what that had replaced. A late PUT also has the id `null` itself. |
| Let disks refuse the write-back of a fenced generation. | The same: an acknowledged write must still reach the disks that lack it. And a reader that sees the higher version could never finish. |
| Count an old record only if more than `P` disks of a quorum have it. | A record on `P + 1` disks is then void for one quorum and valid for the next. Walks, feeds and healing would all need the rule. |
| Get a promise whenever a version `null` is read. | A listing would write once for each key. |
| Find the failed writes by their prepares, and exclude each. | It works for a PUT. A DELETE leaves only a hash of its key in memory, and a durable trace would cost every DELETE a sync. |
| Wait until every disk is back. | Safe, but one dead drive would block the enabling for an hour. |
| Settle after the decision, before the response. | No request would wait for it. But after a crash the bucket would be versioned and unsettled, so every repeated PutBucketVersioning would have to settle, and retire disks. |
| Settle before the decision, and retire. | Chosen. It adds no rule to disks, reads or the format. |

The bucket's requests abort an enabling after 2 s. So the sets are settled twice: first while requests go on, which waits for absent disks and stores new cursors, and again behind the fence, which reads only the changes since.
That second time syncs twice, because a disk that lacks the fence still accepts commits.

## Cost

An empty bucket, the usual case, costs two scans of each set. With a disk absent, any other takes 8 s longer. The retired disk compares all records when it returns, keeps its payloads, and counts as lost until it has caught up.
So a key with `--manage-versions` can cause a retirement, once for each bucket, and only under the conditions of `disk retire`.

The enabling gets 503 after 25 s if a disk answers but does not vote, if fewer than `Q` are healthy beside an absent one, or if only the node with the request cannot reach a disk.

## What remains

- A set without an object of the bucket is not settled. There, one failed PUT can appear as the version `null`, and a second failed write of that key on another absent disk can replace it.
- The disks that a move is filling are not synced. One that has copied a failed write from a disk that is then retired was not tested.
