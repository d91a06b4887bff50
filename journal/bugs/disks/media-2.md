# media-2: a restart drops a backlog of damage reports while the scrub is slow

The rest of [sectors-7](volumes-5.md#sectors-7).

**Found by** an independent model that tested faults of drives.

**Symptom.** Reads found corrupt shards on one disk, and its node restarted while the reports waited. The disk was `healthy` during the scrub that had to find them again. The replacement of another drive then lost over 100 of those objects.

**Cause.** The reports were only in memory. The scrub that stood in for them took a second in the earlier script, but takes hours or days on a real disk.

**Fix.** Once a check has found damage, the disk stores the write ids of its unchecked reports, every 100 ms while new ones arrive, until all are checked. After a start they join its failed reads, which keep it `healing` until one scan of the index has covered them.
Earlier releases ignore the new metadata entry.

**Rejected.** Keeping the disk `healing` during the scrub would make its node unready for days, and would repair those shards no sooner. Storing every report would cost syncs for the many false ones.

**Test.** `TestBacklogOfDamageIsCheckedAfterARestart` fails without the fix. The script held in 3 of 3 runs: the objects that it still lost had bit rot that no read had found (L12).

**Cost and limits** (by reading). Up to ten writes of at most 256 KiB a second during a backlog, and one scan of the index after such a restart.
A restart still drops the reports of the last 100 ms, those before the first find or slow check, and those beyond 16,384. That is [sectors-7b](volumes-5.md#sectors-7).
