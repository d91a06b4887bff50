# L4: a recovery's branch races with a cold start

Found by reading, in the [review of cold starts](cold-starts.md).

**Symptom.** None was seen. If one `recover` begins a branch while the table set records a cold start, neither table precedes the other.

**Cause.** A recovery decided to branch from a survey of the sets that could be minutes old. A concurrent command may have recovered the table set since, and [each recovery now records a cold start](suspects-6.md).

**Fix.** Narrowed, not removed. A recovery reads from the table set's quorum just before it would branch, and uses consensus if that succeeds. The write of its fence is repeated if another recovery changes the history id meanwhile; without that, 2 of 18 simulated runs of three concurrent commands had one refused.

**Tests.** `TestConcurrentRecoveriesOfDifferentSetsSupersedeNoNode` runs such commands. It also passes without the fix, in 36 of 36 runs.

**Cost and limits.** Up to 750 ms before a branch. The race remains for a command that pauses between that read and its branch.
