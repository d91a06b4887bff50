# Decisions: disks

| entry | subject |
| --- | --- |
| [disk-engine](disk-engine.md) | Pebble's options, and reads that never wait for a sync. |
| [compaction](compaction.md) | Compaction settings that do not stall the wave's writes. |
| [write-journal](write-journal.md) | A journal and a payload log outside the index, with paced syncs. |
| [density](density.md) | What changes when a disk holds many millions of records. |
| [shared-device](shared-device.md) | The cost of syncs when 384 disks share one device. |
| [disk-failure-containment](disk-failure-containment.md) | A guarded file system keeps Pebble from ending the process. |
| [real-drives](real-drives.md) | Lost logs, and unmounted, full and hung drives. |
| [churn](churn.md) | Flat disk use under endless writes and deletes. |
| [journal-damage](journal-damage.md) | A journal that proves its end, and never rewrites the only copy of an entry. |
| [payload-salvage](payload-salvage.md) | Payloads outlive their index; failed reads; the space of deleted metadata. |
| [repair-space](repair-space.md) | Space for repairs and migrations, and what damaging each kind of file found. |
| [encryption-at-rest](encryption-at-rest.md) | The test of the advice on LUKS. |
| [package-split](package-split.md) | Ten subpackages that need no open disk, and what stays in `disk`. |
| [linked-shards](linked-shards.md) | A disk records its hard links, so that scrubs, reports of damage and moves follow them. |
