# The guard against hidden overlaps missed one branch of a union

**Found** by a model's test of the second fix of [rechecks-1](rechecks-1.md), whose first fix had refused this case.

**How it showed.** The source was a directory of a mergerfs pool, and the destination one of its branches. Two runs of `sync --delete` removed that branch's source files and then their copies, with status 0.

**Cause.** The second fix had replaced the evidence of equal change times by that of common entries, and a branch has only some of the pool's entries.

**Fix.** Either evidence refuses the deletes. I first kept the earlier exception for files with several links, and the next tester lost the same files through it (closings-1), so it is gone.

**Still open.** The entries also refuse a mirror in which two directories have moved up, if a side has no change times (retests-3), and equal times one that `cp -a` has seeded on such a mount (closings-2). Those refusals stay, because dropping them brings back a loss. The state knows which files a job has copied itself, and could tell the two apart.

**Test:** `TestEqualPreciseTimesShowAnOverlapInOneBranchOfAUnion`.
