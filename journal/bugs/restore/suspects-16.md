# suspects-16: a rolled-back disk was ready without its shard of a failed PUT

**Found by** an independent model that tested suspected bugs.

**Symptom.** A PUT had committed on one disk, whose node then went down. Another disk was rolled back to just before that PUT, and became ready. The replacement of a third then destroyed the key.

**Cause.** Peers' cursors cover a prepare only after 3 s, so the disk looked merely restarted, and such a disk does not wait for undecided writes.

**Fix.** Its [sync mark](suspects-11.md) shows that it has lost state, so it stays unready until the write is decided.

**Tried and rejected.** Keeping every restarted disk unready while a write is undecided would stop restarts whenever another node is down, which `TestRestartedNodeIsReadyWhileParityDisksAreDown` forbids.

**Tests.** `TestSnapshotFromJustBeforeAFailedWriteIsNotReady`. The script that showed the bug waits for that node to become ready. In 3 of 3 runs on the fix it stayed `healing`, so the script ended as inconclusive before its replacement.

**Cost.** That of the marks. The limit remains for a machine that is rolled back with its cache directory, or loses power at that moment.

**Why the rest has no fix.** Take two runs in which disks 1 and 2 prepare a write, and nodes 3 and 0 then stop. In the first, disk 0 had prepared it too, and its machine is rolled back to just before that. In the second, the prepare never reached disk 0. Nodes 0 to 2 hold the same bytes in both. The second is a restart beside one failed node, after which node 0 must become ready, so it does in the first too. In both, `status` shows that the set may lose no further disk, and `disk replace` is refused.
