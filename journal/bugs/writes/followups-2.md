# followups-2: one batch delete exceeds the limit of stalled writes (open)

**Found by** an independent model's test of the fix of settlements-4.

**Symptom.** While an enabling of versioning has taken over 2 s, a DeleteObjects gets 200 with `SlowDown` for 968 of 1,000 keys.

**Cause.** At most 32 writes wait for a stalled enabling, and each key of a batch is one. Each also holds an admission slot, so counting the batch once would bring back settlements-4.

**Not fixed.** The earlier fix stays, because its bug refused the writes of other buckets. The batch should start no further key while one waits for an enabling. Waiting once before the keys does not suffice: a gateway learns of the enabling only from a write that meets the fence.

**Test.** The finder's script, which is expected to fail.
