# Versioning: storage

**Problem.** A wrong `rm --recursive` was final. History had to be added without slowing ListObjectsV2, without converting old data, and without touching the code that frees payloads.

**Decision.** The key's record stays the current object. Every write is a [conditional write](conditional-writes.md) that first stores its source as an ordinary object in a hidden bucket, under the counter of its own promise. [The manual](../../../docs/design/versioning-protocol.md) has the protocol.

## Layouts that lost

These were rejected by reading, and not built.

| layout | why not |
| --- | --- |
| Disks retain superseded records. | A retained record is below the floor, so the merge takes it for purged. Healing would turn failed and reproposed commits into versions, and a payload would have two owners. |
| A version list in the key's record | Every write and walk grows with the history. |
| A key for each version, and the head as a pointer | A write is visible before its condition is checked, a crash leaves a dangling head, and old data needs conversion. |

## Safety

A model of the messages found the first two in drafts of the protocol. Each row is now a broken variant that a scripted test catches.

| variant | what goes wrong |
| --- | --- |
| An entry takes its own counter. | A slow writer revives a removed version. |
| A removal ends at its promotion. | A writer archives the version under a higher promise, and then loses to a reproposal of the promotion. |
| A removal of an older version ignores a pending promise. | Another removal promotes it afterwards. |
| Enabling fences nothing. | A gateway with the old state overwrites without history. |
| A repeated completion leaves its first commit possible, as a plain bucket does. | One upload becomes two versions. Found by reading. |

A promotion must not keep the provenance of its version. A stalled conditional write would take a reproposal of it for a rewrite of older content, and report a confirmed write as rejected.

## Ids that are never reused

The id must follow from what a listing block has, so it is the time and part of the ETag. After a fast clock, the next time is the newest plus a constant. Removing a version and writing the same bytes then gave the same id, and a repeated removal would delete the new version.

| option | verdict |
| --- | --- |
| Take the time from the counter. | Counters follow the fastest clock that the cluster has ever had, so one wrong clock would move every later Last-Modified. |
| Rely on the entry's tombstone. | It is purged within minutes. |
| Add a field to records and blocks. | Unversioned buckets would pay for it. |
| A record for a removed id that was the newest | Chosen. It expires after the lifetime of an upload and two days, and no new version may be older than that lifetime. |

The `.999` that marks a shared second would make a versioned key run ahead by a second for every two writes, so versions mark it by an odd millisecond.
The first enabling time was the clock plus 2 s. The next version started a new second after it, and was up to 1 s in the future. It is now the end of a second.

## The key lock

The lock was polled with a backoff, and a write reserved its counter before it. A waiter usually found its source above its counter, took another, and was passed again. A first-come queue would not help, since arrival order is not counter order, and a hot key allows a client only one prompt probe.
The disk now queues the contenders by counter, and answers a waiting call when the lock is granted. A write joins the queue before it checks its client.

| writers of one key, 1,600 requests, no retries | failed |
| --- | --- |
| 16 with `If-Match: *`, before (3,200 requests from boto3) | 211 |
| 16 with `If-Match: *` | 0 |
| 16 and 64 versioned PUTs; 16 versioned with `If-Match: *` | 0 |

The first version renewed the lease for as long as an archive ran. Schedule 12038 of `TestVersionSeeds` had an archive wait for a lost reply, and block its key for over 25 s. The renewal now lasts 1 ms for each part to link.

## Large objects while a disk is down

An archive must satisfy I1, so it may have to encode the object again. Doing that into the entry would hold the key's lock and a promise for minutes, the promise would expire, and only the same node could reuse the work. A promotion would also need the entry's lock and the head's, in the opposite order to a write.
Instead the object is reproposed in place with no lock of the key, and the request starts over with links. The reproposal has a lock of its own, which nobody holds together with another.
At first retries waited for it without a limit. In schedules 12038 and 14121 it waited for a lost reply, and its key refused writes for up to 40 s. They now start their own after a time that grows with the size.

## Cost

CPU time follows the number of calls to disks: 16 for a plain write at 6+2, and 32, 48 and 64 for a versioned create, overwrite and delete, which cost 2.5, 3.8 and 5.7 times as much.
Two scans, for the newest entry and the newest retired id, would have added 12 calls to each. The disks instead seek both when they make the promise.

Not tried, and estimated from the counts only:

- A marker as a value record would save its 8 prepares, but blocks and change feeds keep only objects.
- Prepare replies could carry the source, which would save the 6 reads of an uncontended write.
