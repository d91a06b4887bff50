# manual-3: a restore that misses more than `P` machines of a set is served as a mix

Found by an independent model that tested the procedures of the manual.

**Symptom.** Of two sets, one was not restored, or only on two of its four nodes. The cluster was healthy, and about half of the backup's objects got 404. The manual promised 503.

**Cause.** The restored nodes adopt the later table, as in [L1](L1.md). A set with more than `P` current disks heals its older copies, and one that is restored as a whole serves the backup.

**Why it cannot be fixed.** No node is told that a restore was intended. With two restored nodes, the run equals one in which two machines were rolled back by accident; the 404s are then right, since the deletes were acknowledged. A restored set with emptied cache directories has the same bytes as one that was switched off since the backup, which must serve: that is [suspects-11](suspects-11.md).

**Rejected try.** The set with hash 0 could notice that it lacks a table that it has decided. Refusing service then would cover only that set, and would turn a complete restore beside a gateway's old cache file, which gives the right data today, into an outage.

**Test.** The script `manual/3`, which is expected to fail. The manual now states the limit, and has a step that finds the mistake.

## Fixed in 0.4.0

The argument above assumed that a copy has the same bytes as its original. It has other creation times. [A copied disk is now an older copy](../../decisions/restore/restore-command.md), more than `P` answer 503, and `shardwalk restore --confirm` refuses a partial restore.
`TestRestoreRefusesAnIncompleteBackup` and `TestCopiesBeyondParityAwaitARestore` cover it. Block snapshots remain a documented limit.
