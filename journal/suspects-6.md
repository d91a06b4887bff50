# suspects-6: PUTs into a bucket that a recovery has lost

Found by an independent model that tested the project's own suspicions; also suspects-17.

**Symptom.** A set that was blank during a recovery got its disks back while the sets with the recovery's fence were paused. A gateway then acknowledged PUTs into a bucket that no longer existed.

**Cause.** Only that fence ended a gateway's cached bucket, and a catch-up gives up asking for it after 1 s.

**Fix.** Every recovery changes the history id: by a branch, or else by a cold start. A cached bucket is valid under one id, and a request during which the id changed reads its bucket again before it answers.

**Tests.** `TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket` fails without the fix. Both scripts held in 3 of 3 runs.

**Cost and limits.** Each gateway reads its buckets again after a recovery. A gateway that `--without` gave up, and that reaches only the returning set, still learns nothing.
