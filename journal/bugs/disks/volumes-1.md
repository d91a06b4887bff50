# volumes-1: a bad sector that fails slowly was never repaired

Also volumes-2, where the sector fails writes too.

**Found by** an independent model that tested storage on real file systems.

**Symptom.** A read took 24 s to fail. The disk returned as healthy with its shard unreadable, and the next drive replacement lost the object. In volumes-2 the disk went offline every 2 s for good.

**Cause.** The watchdog ended the boot at 20 s, and with it the queue of failed reads. The check before a rebuild also repeats the read, and took its timeout for no damage; the test shows that at 12 s, and for the payload log too.
A rebuild overwrote the file in place, and the failed sync ended the boot, which forgot it.

**Fix.** A directory remembers, across boots, each read that failed after 3 s or more, and repeats that error at once until the check has covered it. The existing path then marks and rebuilds the payload.
It also remembers shard files with a failed write or sync, and replaces those instead of overwriting them.

**Rejected.** Remembering the error for a fixed time would hide intact blocks after a passing fault on several drives. Remembering it for all files would make one slow failure of the index look permanent.
Replacing every file that had a read error would need free space that a rebuild in place does not.

**Test.** `TestBadSectorIsRepairedHoweverSlowlyItFails`: five of its six cases fail without the fix. Both scripts held in 3 of 3 runs.

**Cost.** One lock for each read of a payload. The memory ends with the process; the next read or scrub then finds the sector again. The first version failed on full drives ([sectors-2](sectors-1.md)), and read the sector too often ([sectors-4](sectors-3.md)).
