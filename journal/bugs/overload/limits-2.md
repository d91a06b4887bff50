# limits-2: an import or overload stopped the purges, and `MAY LOSE` fell to 0

**Found by** an independent model's test of 0.4.0, with no fault.

**Cause.** The coordinator fell behind the change logs, lost its work with each late heartbeat, and nothing told admission. A disk that had missed one heartbeat stayed `healing` until it caught up.

**Fix.** [It reads more in a round, keeps its progress, and its lag lowers the gateways' limits](../../decisions/overload/coordinator-lag.md).

**Tests.** Each fails without its part: `TestShortSessionsWorkOffABacklog`, `TestWritesDoNotOverrunTheLogsDuringAFullSync`, `TestLimitFallsWhileHealingIsBehind`, `TestFewReadsOfTheChangeLogRunAtOnce`.

**Cost.** Fewer writes are admitted while healing is behind.

**Still open.** On saturated nodes a late heartbeat lowers `MAY LOSE` for some seconds, although the disk may lack nothing.
On [the full rig](../../measurements/full-rig-0.5.0.md#2-the-import) it fell to 2, and needed 198 s to return, because the slowest nodes had missed shards.
