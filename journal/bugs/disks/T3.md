# T3: warnings of damage without any damage

**Found by** [the fault tests on VMs](../../decisions/tests/fault-tests.md) and [the final check](../../reviews/final-check.md), in the logs of early releases. A lost shard would have been a loss of redundancy without a fault.

## "payload is damaged", seconds after a restart

**Reproduced, and false.** 728e839 logged it once during the `verify` scenarios `partition`, `kill` and `kill-all` on 4 nodes. A build of that commit that reads the payload again
after the warning logged it once in five scenarios on 8 nodes, and that read found the payload whole.

A read reports a payload that a restarted disk has yet to rebuild. The disk verifies it and finds nothing, the rebuild finishes, and the disk then lists the payload as missing again. That cost a second rebuild.
`checkPayload` has since learned to read twice. The same runs logged no warning on d4fb3b9 and on 8df0b67.

Two tries did not reproduce it on 728e839: about 1,400 random schedules, and six runs of 24 readers against a node that had missed their objects.

## "corrupt shard", seconds after a rejoin

**Not reproduced on real processes,** in any of those runs. `TestRebuildIsNotReportedAsCorruption` shows that a read of a file in mid-rebuild gave this warning. That this was the cause on the VMs stays an inference.
Readers no longer log it. They ask the disk, which logs "payload is damaged" if a shard that it counts as whole is not.

## The test

Every random schedule now fails if a disk logs "payload is damaged" although no fault has destroyed data. That covers a real loss behind either warning. [T13](../tests/T13.md) has the runs.
