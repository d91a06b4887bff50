# Bugs: disks

| entry | subject |
| --- | --- |
| [A11](A11.md) | a full disk was unready after a refused PUT and a restart |
| [admin-9](admin-9.md) | `init --format` formatted the mount point of an unmounted drive |
| [C12](C12.md) | one large request took an exhausted disk offline |
| [C14](C14.md) | a full disk of 0.1.0 without its MANIFEST stays offline (open) |
| [C15](C15.md) | a disk with two damaged identity files stayed offline |
| [C17](C17.md) | the watchdog ignored the sync of a shard file |
| [C18](C18.md) | the read of a salvaged payload delayed other writes |
| [cancelled-compaction](cancelled-compaction.md) | Pebble ended the process after a cancelled manual compaction |
| [commits-4](commits-4.md) | a power loss brings back a sync mark of release 0.3.0 |
| [discards-1](discards-1.md) | partial rebuilds hid intact shard files |
| [discards-2](discards-2.md) | a rebuild deleted an intact shard file after one failed write |
| [discards-3](discards-3.md) | intermittent read errors counted as a bad sector |
| [discards-5](discards-5.md) | a start without the identity files discarded the index |
| [discards-6](discards-6.md) | one failed read in a scrub discarded an intact index |
| [discards-9](discards-9.md) | an interrupted upgrade from 0.1.0 discarded the index |
| [discards-12](discards-12.md) | a brief read error overwrote the last journal block |
| [drives-1](drives-1.md) | an exhausted disk never returned after deletes |
| [drives-3](drives-3.md) | one damaged inode took a disk offline every 2 s |
| [durability-1](durability-1.md) | outdated sync marks kept an intact set down |
| [durability-2](durability-2.md) | an unmount during an open made the node panic |
| [evicted-boots](evicted-boots.md) | Evicted boots: an intact disk counted as an older copy, and an older copy as intact |
| [faults-2](faults-2.md) | a drive that hung during a scrub kept its node from stopping |
| [faults-4](faults-4.md) | one hung read kept the replacement of an added node's drive from healing |
| [formats-1](formats-1.md) | earlier releases open disks that they cannot read |
| [formats-2](formats-2.md) | a backup that was refreshed after a replacement and a kill does not restore |
| [formats-3](formats-3.md) | a backup of 0.2.0 or earlier over later files of that release is not refused |
| [histories-3](histories-3.md) | a disk with a new index waits for a sync of its whole file system |
| [L12](L12.md) | undetected damage counts against the parity (open) |
| [L14](L14.md) | one damaged table costs all records of its disk (open) |
| [L15](L15.md) | a damaged journal header cost an intact index |
| [leads-5](leads-5.md) | a drive that replaced a hung one was never opened |
| [leads-11](leads-11.md) | the orphan clean-up outgrew its message |
| [link-cycle](link-cycle.md) | a cycle of links overflowed a node's stack |
| [media-1](media-1.md) | a disk repeats a slow read error after the fault has passed |
| [media-2](media-2.md) | a restart drops a backlog of damage reports while the scrub is slow |
| [media-3](media-3.md) | a restart dropped a requested scrub |
| [media-4](media-4.md) | damage behind a running scrub started no other |
| [media-5](media-5.md) | the slow failures of a drive applied to its replacement |
| [rebuild-restarts](rebuild-restarts.md) | A brief fault restarted the rebuild of a huge object |
| [recheck-4](recheck-4.md) | an exhausted disk did not free deleted small objects |
| [refills-1](refills-1.md) | a rebuild could count a read error on a drive without a fault |
| [relocation-space](relocation-space.md) | the payload collector took a full disk offline |
| [reports-1](reports-1.md) | the slow read error of a small object outlasts its fault |
| [reports-2](reports-2.md) | a retried GET kept a drive on a slow sector |
| [sectors-1](sectors-1.md) | a large PUT waited for hours for hung drives |
| [sectors-3](sectors-3.md) | a salvage or a rebuild kept reading a slow bad sector |
| [shards-1](shards-1.md) | a scrub skipped objects that were archived while it ran |
| [shards-3](shards-3.md) | damage that a read had found was linked into a version |
| [shards-4](shards-4.md) | a replaced drive could not hold promoted versions |
| [shards-5](shards-5.md) | with a node down, re-encoded objects were not freed |
| [simulation-1](simulation-1.md) | a shard file that is deleted or truncated while it is written passes for a whole one |
| [simulation-2](simulation-2.md) | a ready node refused commits |
| [simulation-3](simulation-3.md) | an intact retired disk counted as blank |
| [storage-1](storage-1.md) | a crash loop made intact disks count as older copies |
| [storage-2](storage-2.md) | the count of lost objects outlived them |
| [storage-3](storage-3.md) | many orphans kept a degraded set from healing |
| [storage-4](storage-4.md) | the sample of shard files was always the 128 oldest |
| [storage-5](storage-5.md) | leftover files waited for the rebuild that needed their space |
| [storage-6](storage-6.md) | a failed upload kept its space for 15 minutes |
| [storage-7](storage-7.md) | refused PUTs exhausted full drives |
| [storage-8](storage-8.md) | a shard file that was too long was never rebuilt |
| [storage-9](storage-9.md) | a retirement waited for the write that only it could end |
| [storage-10](storage-10.md) | a brief unmount made every disk discard its index |
| [storage-11](storage-11.md) | a drive that was unmounted during an open was rebuilt on the parent file system |
| [suspects-8](suspects-8.md) | deletes failed on a full set with a node down |
| [suspects-9](suspects-9.md) | deletes and listings failed after the free space vanished at once |
| [suspects-10](suspects-10.md) | damage in the last write before a kill revived the overwritten value |
| [swaps-1](swaps-1.md) | a blank drive took the id of an absent drive that had been swapped |
| [T3](T3.md) | warnings of damage without any damage |
| [tables-7](tables-7.md) | mounting a drive that missed a start fails some writes |
| [transient-faults](transient-faults.md) | Transient faults: the seeded test, and the audit of destructive calls |
| [volumes-1](volumes-1.md) | a bad sector that fails slowly was never repaired |
| [volumes-3](volumes-3.md) | damage in an auxiliary file keeps an intact disk offline |
| [volumes-4](volumes-4.md) | a quarantined file delays every start by 30 s |
| [volumes-5](volumes-5.md) | reports of corrupt shards were dropped |
| [volumes-6](volumes-6.md) | a rebuild into a later generation kept the old file |
| [volumes-7](volumes-7.md) | brief read errors made a new disk ready without its shards |
| [volumes-8](volumes-8.md) | a large PUT failed while healthy drives synced it |
| [volumes-9](volumes-9.md) | `status` showed the scrub of a replaced disk as running |
| [starts-1](starts-1.md) | an exhausted disk can fail to open after many starts (open) |
