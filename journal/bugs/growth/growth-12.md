# growth-12: a crash loop of the old nodes destroyed a set in its handoff

**Found by** an independent model that tested growth.

**Symptom.** The old nodes of a move restarted 70 times just after the switch. Every new disk then started blank.

**Cause.** As in [storage-1](../disks/storage-1.md), each source forgot the boot that its child's cursor named, and declared itself a restored copy.

**Fix.** For each child, a source stores the boot of the child's last cursor and the boot that answered it (`ExportedBoots`), and evicts neither.

**Tried and rejected.** Keeping only the last voting boot is not enough, because a child also copies from boots that never vote.

**Tests.** `TestCursorOfAChildSurvivesACrashLoop`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** One field in the protocol state, and one sync for each child and boot.
