# L4: a recovery's branch races with a cold start

Found by reading, in the [review of cold starts](../../decisions/restore/cold-starts.md).

**Symptom.** If one `recover` begins a branch while the table set records a cold start, neither table precedes the other. In a simulation, the nodes with the branch never became ready.

**Cause.** A recovery decided to branch from a survey of the sets that could be minutes old. A concurrent command may have recovered the table set since, and [each recovery now records a cold start](suspects-6.md).

**Fix.** A recovery reads from the table set's quorum just before it would branch, and uses consensus if that succeeds.

A branch is *tentative* until every node that the operator has not given up has it, and no disk is recovered before the command has confirmed it. A node with a tentative branch adopts any table that continues the former history. So whenever the command ends, a cold start that has won the race takes all nodes with it.
The node does so only for a table that another node or a drive holds, and not for an announcement or a late decision. Otherwise a table could still appear between the agreement and the confirmation.

The write of its fence is repeated if another recovery changes the history id meanwhile; without that, 2 of 18 simulated runs of three concurrent commands had one refused.

**Rejected and failed tries.** The read alone only narrowed the race. Letting any table with further cold starts precede a branch would also admit given-up nodes that have run by themselves, and heal away their writes.

The first fix had the command join both sides with a second branch. That left the nodes with its branch out of service if it lost the replies, or if the power failed.
Any node could send that second branch, but one that returns after a week would supersede the tables decided since. A separate first phase under another history id only moves the race to the second, because a cold start can be decided in between. The confirmation therefore keeps the branch's id.

**Tests.** `TestBranchThatRacesWithAColdStartSplitsNoCluster` holds the branch's messages until the cold start is decided, and fails in both cases without the fix. Concurrent commands alone, as in `TestConcurrentRecoveriesOfDifferentSetsSupersedeNoNode`, passed in 36 of 36 runs without it.
`TestInterruptedBranchGivesWayToAColdStart` and `TestBranchOfAnAbandonedRecoveryGivesWayAfterARestart` fail with the first fix. `TestOnlyATentativeBranchYieldsToItsFormerHistory` has the order. The race was not produced on real processes.

**Cost and limits.** Up to 750 ms before a branch, one more table on each drive, and the field `tentative`. A command that loses the race asks to be run again. A recovery that finds no table at all begins an incarnation, which is never tentative.
