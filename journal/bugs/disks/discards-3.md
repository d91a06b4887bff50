# discards-3: intermittent read errors counted as a bad sector

**Found by** an independent model that looked for discards of intact data.

**Symptom.** For 5 s, one I/O call in 50 failed on all drives. Every disk discarded its index, and the set was lost.

**Cause.** `hasBadSector` read a whole table three times within milliseconds. Any error at any offset counted, ENOMEM included, so a large table nearly always failed.

**Fix.** A read must fail three times at one offset, and ENOMEM does not count. The disk is then withheld for at least 30 s, and until its set has a quorum ([storage-10](storage-10.md)).

**Tests.** `TestIntermittentReadErrorsKeepTheIndex`, and the `unreadable` cases of `TestTransientFaultOnAllDisksLosesNothing`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** A disk with a bad sector in its index is offline for 30 s before it is healed.
