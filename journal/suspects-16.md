# suspects-16: a rolled-back disk was ready without its shard of a failed PUT

**Found by** an independent model that tested suspected bugs.

**Symptom.** A PUT had committed on one disk, whose node then went down. Another disk was rolled back to just before that PUT, and became ready. The replacement of a third then destroyed the key.

**Cause.** Peers' cursors cover a prepare only after 3 s, so the disk looked merely restarted, and such a disk does not wait for undecided writes.

**Fix.** Its [sync mark](suspects-11.md) shows that it has lost state, so it stays unready until the write is decided.

**Tried and rejected.** Keeping every restarted disk unready while a write is undecided would stop restarts whenever another node is down, which `TestRestartedNodeIsReadyWhileParityDisksAreDown` forbids.

**Tests.** `TestSnapshotFromJustBeforeAFailedWriteIsNotReady`. The script that showed the bug waits for that node to become ready. In 3 of 3 runs on the fix it stayed `healing`, so the script ended as inconclusive before its replacement.

**Cost.** That of the marks. The limit remains for a machine that is rolled back with its cache directory, or loses power at that moment.
