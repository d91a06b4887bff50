# storage-9: a retirement waited for the write that only it could end

Found by an independent model that tested storage.

**How it showed.** With one node dead and one failed PUT, `chown -R` on another disk left that disk `healing` for good, and the dead one was never retired.

**Cause.** The changed identity file made the disk count as restored, so it waited for its shard of the failed write. Only the orphan clean-up could end that write. The clean-up needed the retirement, which needed Q healthy disks.

**Fix.** For a retirement, a disk counts if it lacks only shards of uncommitted writes. It reports `MayLackPrepares`, so a discard still waits for it.

**Tried and rejected.** A reviewing model also ignored missing shards of committed writes, which destroyed an acknowledged object. The inode number cannot replace the change time, because a restore in place keeps it.

**Tests.** `TestRetirementDecidesAnInterruptedWrite` fails without the fix. `TestRetirementKeepsTheOnlyReadableVersion` catches the unsafe variant.

**On the real programs.** The script held in 3 of 3 runs. There the gateway now discards the failed prepare ([storage-7](storage-7.md)), so only the test exercises this fix.

**Cost and limits.** The disk stays unready until the clean-up after the retirement.
