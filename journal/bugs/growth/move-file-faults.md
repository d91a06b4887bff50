# Brief file faults during a move, and rebuilds without a pause

**Found by** the model that fixed the moves, with a new seeded test.

`TestMoveOutlastsBriefFileFaults` fails one of seven groups of file operations from one of six steps of a move on. The fault hits one node,
two, all sources, all targets or both, for 50 ms to 10 s, and in a third of the seeds also across a power loss. The move must then end
without an operator, and every object must be readable without one more node. `-seed` and `-file-fault-seeds` select further seeds.

Its first version, without power losses, failed 1 of 42 seeds on the last release and none of 600 after the fixes.

**Symptom.** Seeds 187, 313 and 861 of the present version sent over a million messages. The new drives stored shard files, but failed to read them.

**Cause.** Each failed read marked a payload, and signalled a rebuild at once. That read the other disks, which marked theirs again. Only the rebuild's byte limit paced the loop.

**Fix.** After four passes in a row that follow new damage, a disk runs two a second.

**A wrong guess.** I first paused only after damage that was found during a pass. It is found just before one, so nothing changed.

**Test.** `TestUnreadableDrivesAreRebuiltAtABoundedRate` fails without the fix, and the three seeds pass with it.

**Cost.** A disk that keeps finding damage starts a rebuild up to 0.5 s later.
