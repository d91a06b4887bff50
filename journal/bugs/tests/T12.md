# T12: two rules that no broken variant showed to be needed by themselves

**Found by** [a reading of the write path](../../reviews/review-writes.md#the-first-readings-tests). Both rules are needed, and the product is unchanged.

**More than `P` holders of an aborted write.** A catch-up also keeps such a write if a holder votes, or if its own disk has it. The existing test restarted the whole set, where each disk keeps its own record.
The count decides only for a disk without the record, when no source votes yet. `TestBlankDiskCopiesAWriteThatWonDuringItsAbort` empties one disk during that restart, and lets it catch up first.
Without the count it votes with no record of a key that a client has read, in 10 of 10 runs. That variant is registered. The test asserts I5 directly, since the other holders still give clients the right answer.

**The feed's fence of all buckets.** `TestFenceOfAllBucketsAppliesToEach` already fails without this rule alone, in 3 of 3 runs. It is a unit test, so no suite of variants runs it.
`TestRecoveryInvalidatesCachedListings` passes without the rule in 10 of 10 runs, even without the checks of the history id. No schedule is known in which a client would notice its absence.
