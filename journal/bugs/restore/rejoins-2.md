# rejoins-2 and rejoins-5: other sets lack the record of a recovery

Found by an independent model that tested the fix of [admin-11](admin-11.md).

**Symptom.** A second recovery accepted drives that the first had given up, revived 19 to 24 of 40 deleted keys, and called its list complete. Either the first command had been interrupted and repeated (rejoins-2),
or the other set had lacked its quorum at that time, and then got its drives back (rejoins-5).

**Cause.** Only the command wrote the record into the other sets: once, at its end, and only into those that served.

**Fix.** A coordinator whose members have finished a recovery reads that record from its own set, and writes it into every set that lacks it. It repeats that until each has it, and so does every later coordinator.

**Rejected.** Writing the record in a repeated command needs an operator who repeats it, and misses a set that returns later.

**Tests.** `TestInterruptedRecoveryIsRecordedInOtherSets` and `TestRecoveryIsRecordedInASetThatReturns` fail without the fix. The scripts `rejoins/2` and `rejoins/5` held in 3 of 3 runs.
The record is also a fence, and arrived in time to mask the variant "a recovery fences only its own set". That variant and "a request outlasts the history of its bucket" now remove the new write too.
`TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket` also drops the reads between sets, so that its sets still lack the fence.

**Cost and limits.** One read in each set whenever a recovered set gets a new coordinator, and a retry every 0.5 s for a set without a quorum. The record is still missing if the recovered set is lost again before it has reached any other set, or if a release up to 0.3.0 ran the recovery.
