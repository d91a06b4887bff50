# suspects-6: PUTs into a bucket that a recovery has lost

Found by an independent model that tested the project's own suspicions; also suspects-17.

**Symptom.** A set that was blank during a recovery got its disks back while the sets with the recovery's fence were paused. A gateway then acknowledged PUTs into a bucket that no longer existed.

**Cause.** Only that fence ended a gateway's cached bucket, and a catch-up gives up asking for it after 1 s.

**Fix.** Every recovery changes the history id: by a branch, or else by a cold start. A cached bucket is valid under one id, and a request during which the id changed reads its bucket again before it answers.

A gateway that `--without` gave up, and that reaches only the returning set, learns of no new id. But the nodes of that set have either seen the recovery or restarted since. So a node also refuses the commits of buckets until its own table is confirmed, as it [does for its clients](suspects-3.md). For its disks, that includes one read from a quorum of the set with hash 0.

**Rejected and failed tries.** Without that read, a given-up node of that set confirmed the old table. Requiring a working disk on that node failed the same test. A lease on cached buckets would stop every write to a bucket while its home set is down. A copy of the table in each storage node's cache directory would make a restore with uncleared caches adopt a later table.

**Tests.** `TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket` and `TestAbsentNodeWritesIntoNoLostBucket` fail without their fixes. The script held in 3 of 3 runs after each.

**Cost and limits.** Each gateway reads its buckets again after a recovery. If more than `P` nodes of a set restart while the set with hash 0 has no quorum, that set takes no writes until the quorum returns. Only the root key works in that state anyway. Machines that keep running in a partition while others replace them are an isolated copy, as in [suspects-3](suspects-3.md).
