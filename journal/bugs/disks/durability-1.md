# durability-1: outdated sync marks kept an intact set down

**Found by** an independent model that tested the fixes for durability. It was a regression of [recheck-2](../restore/recheck-2.md) and [evicted boots](evicted-boots.md).

**Symptom.** All machines lost power just after a recovery, before their new marks had reached their drives. Every disk then counted as an older copy, and the set answered 503. Cache volumes that returned after 70 restarts had the same effect.

**Cause.** Each boot that a disk did not know was taken for a later one. These marks named earlier ones.

**Fix.** A mark also has the boot number. With the last recovery, after which those numbers restart, it orders the mark and the disk. An earlier mark is ignored.

**Test.** `TestOutdatedMarkIsNoEvidenceOfARollback` fails without the fix. The script held in 3 of 3 runs for each of its two triggers.

**Cost.** Four bytes in the mark.
