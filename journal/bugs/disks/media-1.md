# media-1: a disk repeats a slow read error after the fault has passed

The fix of [sectors-4](sectors-3.md) caused it.

**Found by** an independent model that tested faults of drives.

**Symptom.** One node was down, and a sector on another failed slowly for 50 s. After that, the GET still got 503 for 100 s.

**Cause.** After a second slow failure, the disk repeats the error for ten times its duration, to every reader.

**Fix.** A reader's report about that payload shortens the delay to one such duration. The disk's own rebuild sends no report, so it keeps the long delay. No message changes.

**Rejected.** A delay that grows with the age of the fault would either end too late or bring back the rebuild's repeated reads. A flag in the read request would change the protocol.

**Test.** `TestReadSucceedsSoonAfterASlowFaultHasPassed` fails without the fix. The script held in 3 of 3 runs, with the object readable after 1, 1 and 12 s. That of sectors-4 held in 3 of 3.

**Cost** (by reading). The first GET after the fault can still fail, because it supplies the report. A client that keeps reading an object with a lasting slow sector can occupy that drive for half of the time, until the shard is rebuilt. That proved too optimistic: see [reports-2](reports-2.md).
