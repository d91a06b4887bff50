# L4: a recovery's branch races with a cold start

Found by reading, in the [review of cold starts](cold-starts.md).

**Symptom.** If one `recover` begins a branch while the table set records a cold start, neither table precedes the other. In a simulation, the nodes with the branch never became ready.

**Cause.** A recovery decided to branch from a survey of the sets that could be minutes old. A concurrent command may have recovered the table set since, and [each recovery now records a cold start](suspects-6.md).

**Fix.** A recovery reads from the table set's quorum just before it would branch, and uses consensus if that succeeds. It also reads the replies to its branch. If a node has a later cold start and none has adopted the branch, the command is refused and adopts nothing. If some have, it sends a second branch from the table with that cold start, which both sides precede.

The write of its fence is repeated if another recovery changes the history id meanwhile; without that, 2 of 18 simulated runs of three concurrent commands had one refused.

**Rejected and failed tries.** The read alone only narrowed the race. Letting any table with further cold starts precede a branch would also admit given-up nodes that have run by themselves, and heal away their writes.

**Tests.** `TestBranchThatRacesWithAColdStartSplitsNoCluster` holds the branch's messages until the cold start is decided, and fails in both cases without the fix. Concurrent commands alone, as in `TestConcurrentRecoveriesOfDifferentSetsSupersedeNoNode`, passed in 36 of 36 runs without it.

**Cost and limits.** Up to 750 ms before a branch. If the command also loses those replies, the nodes with its branch stay out of service with their data: `TestKnownBugInterruptedBranchRacesWithAColdStart`.
