# storage-3: many orphans kept a degraded set from healing

Found by an independent model that tested storage.

**How it showed.** Over 65,536 PUTs failed during an outage, and one node stayed down. No disk became ready, the dead one was not retired, and nothing was purged.

**Cause.** Healing read each peer's uncommitted prepares in one call, and failed if there were more. The retirement needed healed disks, and the clean-up of those prepares needed the retirement.

**Fix.** `ListOrphans` returns ascending write ids after a cursor, and healing and the scrub page through them. A page ends with the earliest truncated reply: beyond it, a disk's silence would count as proof that it never prepared a write. [storage-9](storage-9.md) removes the cycle itself, and [storage-7](storage-7.md) most of the orphans.

**Tests.** `TestSetWithMoreOrphansThanOneCallListsRetiresADeadDisk` fails without the fix. The scaled simulation uses pages of two writes.

**On the real programs.** The script held in 3 of 3 runs, before gateways discarded their failed prepares.

**Cost and limits.** Each page of 4,096 iterates over all prepares of the disk, on its committer.
