# limits-1: a set that restarted behind its coordinator had no quorum for minutes

**Found by** an independent model's test of 0.4.0. After a power loss of 48 machines, every listing failed for 113 s. The time grew with the records.

**Cause.** Each disk compared all records before it voted, because the coordinator's cursors were older than the logs. Valid but old cursors were slow too.

**Fix.** An intact disk [defers its backlog](../../decisions/growth/deferred-backlog.md) to the coordinator, and copies only what was logged after the heads that it last stored.
A disk that has missed only the last step of a purge scans nothing either.

**Tests.** `TestSetThatRestartsBehindItsCoordinatorVotesWithoutAScan` and `TestSetThatRestartsWithinAPurgeVotesWithoutAScan` answer no scan, and fail without the fix.
`TestBacklogHidesNoRollbackFromAReachableDisk` and `TestReturnFromAPartitionErasesNoEvidenceOfARollback` are the two flaws that a review found in the prototype (deferral_2).

**Cost.** RPC version 7, and a new field in the disk's state. The first start after 0.4.0 gains nothing, because it finds no heads.

**Wrong guess.** That a coordinator which keeps up would nearly suffice. It gained nothing for the restart.
