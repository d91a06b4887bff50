# reports-2: a retried GET kept a drive on a slow sector

The rest of [sectors-4](sectors-3.md), which the fix of [media-1](media-1.md) widened.

**Found by** an independent model that tried to break that fix.

**Symptom.** One node was down, a sector on another failed after 8 s, and a client retried its GET every 5 s. PUTs of another key succeeded in 0 of 90 seconds.

**Cause.** Each report shortened the rest to one duration of the failure. Once that had ended, every waiting read went to the drive, so the failures overlapped and followed each other.
Worse, the second of two concurrent failures counted as a first one, which has no rest at all. The kernel tries the sector three times, so each read took 24 s or more and ended the boot.

**Fix.** A failure stays a repeated one. A shortened rest admits one read, and the others get the remembered error meanwhile. If it fails too, the next such rest doubles, up to four durations. If it succeeds, the failure is forgotten.

**Failed tries.** The doubling alone still gave 27 reads of 8 s in 5 minutes in the test, against 47 before. With the single read there are 11.
But the script still had 0 of 90 seconds in 3 of 3 runs each. A log of the reads in a patched build then showed the lost rest.

**Tests.** `TestRetriedReadDoesNotKeepADriveOnASlowSector` and `TestConcurrentSlowFailuresKeepTheRereadDelay` fail without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3 with 58 to 61 of 90 seconds, as did those of media-1 and reports-1.

**Cost** (by reading). After a passing fault through which clients kept retrying, the object stays unreadable for up to four durations of a failure, instead of one. A lasting fault can still occupy the drive for a fifth of the time for each sector that clients retry.

An independent model measured that cost: a retrying client was served 22 s after a slow read fault had ended, in two runs, against 1 s on 0.3.1.
