# history-2: a completion waits 5 s for an unreachable node

**Found by** an independent model that checked recorded histories.

**Symptom.** With the link between two nodes down, a part was uploaded through one and completed through the other. Most completions took 5 s.

**Cause.** If the segments already had the lowest `k`, the prepare waited for late disks without a limit, because a re-encode cannot lower it. But a re-encode can move shards to the disks that answer.

**Fix.** That case gets 500 ms more slack than the others, instead of no limit. Reproposals take the same path.

**Test.** `TestCompletionDoesNotWaitForAnUnreachableHolderOfItsPart` in `internal/store/object`.

The finder's script held in 3 of 3 runs.

**Cost.** A part is encoded again if a disk that it needs is over half a second late.
