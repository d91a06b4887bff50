# settlements-4: a stalled enabling blocked ListParts, other buckets' PUTs and DeleteBucket

**Found** by an independent model's test of the fix of [markers-1](markers-1.md).

**How it showed.** The enabling's gateway was killed behind the first fence. ListParts took 10 s. With 70 PUTs waiting on a node, a PUT to another bucket got 503 after 5 s.

**Causes.** ListParts read under the generation of the writes. Waiting writes held all 64 admission slots of their size for up to 12 s. And if the gateway died before the first fence, no request waited, so none aborted the enabling: DeleteBucket by a key that may not end versioning was refused for good. That case was found by reading, and tested only with an enabling that stalls in the simulation.

**Fix.** ListParts uses the read view. Once an enabling has stalled a node's writes for 2 s, at most 32 of them go on waiting there, and the others get `SlowDown`. That DeleteBucket waits for an enabling and aborts it as a write does, and is refused if the bucket then is versioned.

| option | result, by reading |
| --- | --- |
| Give up the slot while waiting | The slot bounds the memory of the request's body. |
| Refuse every write after 2 s | A slow disk then fails the writes of a bucket with a single client. |
| Refuse only while the pool has a queue | Other buckets wait for a poll each time, and the bucket store must know the pools. |

**Tests.** `TestListPartsContinuesDuringTheEnabling`, `TestStalledEnablingHoldsABoundedNumberOfWrites` and `TestProtectedDeletionEndsOnlyAnAbandonedEnabling` fail without the fix. The script held in 3 of 3 runs: ListParts at once, and the other bucket's PUT in about 1 s.

**Cost.** Writes beyond the 32 get 503 instead of waiting. Other buckets can still wait for the first 2 s, as on 0.4.0. The bound is a constant, so it does not protect a pool that is configured with 32 slots or fewer.
