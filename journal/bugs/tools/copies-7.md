# Each round of replacements listed the destination again

**Found** by an independent model that attacked the fixes of this release. The fixes of [mirror-17](mirror-17.md) and [spec-5](spec-5.md) together caused it.

**How it showed.** An update of 1,500 files on MinIO took 29 to 35 s instead of 3 s, if new sizes equaled old ones.

**Cause.** Up to 100 rounds each ended with a confirmation.

**Fix.** Only the first and the last round do. From the second on, small files are hashed, so equal sizes make no chain. The same case took 4.9 s beside 2.3 s without coinciding sizes, and in the worst run on a busy machine 12.9 s beside 3.0 s: its contents form a real chain of 100 rounds.

**Cost and limits.** A write that is dropped in a middle round fails the run, but does not hold the next replacement.

**Tests:** `TestChainOfReplacementsListsTheDestinationAtMostThreeTimes`.
