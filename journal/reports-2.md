# reports-2: a retried GET kept a drive on a slow sector

The fix of [media-1](media-1.md) caused it, by bringing back [sectors-4](sectors-3.md).

**Found by** an independent model that tried to break that fix.

**Symptom.** One node was down, a sector on another failed after 8 s, and a client retried its GET every 5 s. PUTs of another key succeeded in 0 of 90 seconds.

**Cause.** Each report shortened the rest to one duration of the failure. Once that had ended, every waiting read went to the drive, so the failures overlapped and followed each other.

**Fix.** A shortened rest admits one read, and the others get the remembered error meanwhile. If it fails too, the next such rest doubles, up to four durations. If it succeeds, the failure is forgotten.

**Failed try.** The doubling alone still gave 27 reads of 8 s in 5 minutes in the test, against 47 before. With the single read there are 11.

**Tests.** `TestRetriedReadDoesNotKeepADriveOnASlowSector` fails without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3, as did those of media-1 and reports-1.

**Cost** (by reading). After a passing fault through which clients kept retrying, the object stays unreadable for up to four durations of a failure, instead of one. A lasting fault can still occupy the drive for a fifth of the time for each sector that clients retry.
