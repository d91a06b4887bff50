# shards-3: damage that a read had found was linked into a version, and never rebuilt

**Found by** an independent model's test of 0.4.0.

**Symptom.** A GET found a corrupt shard, and the key was deleted before the disk had checked the report. Nothing was rebuilt, and the replacement of one drive lost the version.

**Cause.** The check found another head, and took the damage for that of an overwritten object. A mark that was made in time was dropped with the head too.

**Fix.** A check of a dropped payload [follows its links](../../decisions/disks/linked-shards.md), and a mark covers them in the same batch. Failed reads and the stored backlog use the same check.

The search of `recover` and `restore` decoded around corrupt shards without a report, and now sends one. A re-encoding still sends none: it replaces the segment, unless its write fails.

**Tests** that fail without the fix: `TestReportedDamageFollowsLinks`, `TestMarkOfDamageReachesLinkedShards`, `TestSearchForLostObjectsReportsCorruptShards`. `TestCheckByWriteIDFollowsLinks` covers the backlog. The script held in 3 of 3 runs.

**Wrong guess.** Refusing links from a write with a pending report looked sufficient. A download can report hours after the link.

**Cost.** One local call for each report of a dropped payload. A report that a restart interrupts before it is stored is still lost (sectors-7b).
