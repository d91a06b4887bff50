# L15: a damaged journal header cost an intact index

**Found by** a model that reviewed the journal's code.

**Symptom.** With one damaged sector at the start of a journal file, the disk gave up all its records, even after a clean stop.

**Cause.** That sector had the only copy of the segment's number and seed.

**Fix.** Each checkpoint stores the header of the segment at which its replay starts. The blocks that follow are verified as before.

**Test.** `TestDamagedJournalHeaderCostsNoRecord` fails without the fix. No script shows the bug.

**Cost.** Four optional numbers in the checkpoint.

**What remains.** After a crash, a segment that began since the last checkpoint has no second header. Two damaged blocks at the end, or a deleted last segment, leave the same bytes whether or not they held an acknowledged write. Such a disk is withheld and then healed, as for [L14](L14.md).
