# Buckets and access keys after a recovery

## Problem

Gateways cache a bucket until they meet its fence. After `recover` of the set with its record, a gateway acknowledged PUTs into a bucket id that no other
node could find. The lost record also hid the bucket's objects in all intact sets, a deleted bucket could reappear, and so could a revoked key. Options were compared by counterexample.

## Stale gateways

| option | outcome |
| --- | --- |
| Tell every gateway to drop its cache | Misses one that is paused or cut off. |
| A timeout on the cache | Makes safety depend on time, and sends every node to the home set periodically. |
| Fence the lost ids | They are unknown, and an empty bucket leaves no trace in other sets. |
| A recovery number beside the generation | A deletion that read the old number does not fence a gateway that read the new one. |
| **One fence for all buckets, in every set** | Chosen. It needs no new field in any message. A bucket that survives gets a higher generation by an ordinary swap, when a request first meets the fence. |

The other sets are fenced first. The recovered set's own fence, restored buckets and disabled keys are stored by each forced catch-up before the disk votes. Writing them
after the set is back would leave it serving without them if the command were interrupted. A set that needs a recovery itself is skipped, and is fenced by its own.
If its original disks are put back instead, they copy the fence from other sets before they vote ([review](../../reviews/review-writes.md)).

## Lost and revived buckets

The fences of a deletion show that it began, but not how it ended, and nothing shows a lost creation. Each decision is now copied to two distant sets. Copies in all sets
would make CreateBucket call every node. A copy is written after the decision and may fail, so a periodic task adds missing ones, also for the buckets of 0.1.0.

## Access keys

More than `P` survivors hold every revocation, unless one is an older copy, and the peers that could tell may be the destroyed ones. Only a disk that is still voting is
known to be no copy. Without `P + 1` of those, all keys are disabled until they are rotated.

## Also found

`--delete-lost` used the set's highest version from before a scan that can outlast a purge, so it could fail every time under load. It now writes each tombstone directly above
the lost version and the floor.

A GET could write a failed PUT back to a quorum after DeleteBucket had scanned for it. The reply to a write-back now carries the fence.
