# cancelled-compaction: Pebble ended the process after a cancelled manual compaction

**Found by** one run of `TestFullDiskCompactsItsIndex` on a loaded machine, while a model worked on another bug.

**Symptom.** `did not find manual compaction with id`, and then `fatal error: sync: unlock of unlocked mutex`. A node would have lost all its disks.

**Cause.** Pebble 2.1.7, the newest release, caches the compaction that waits for its turn. A `Compact` call that is cancelled, or of which one part fails, withdraws its compactions but not the cached one. The next grant panics.

**Fix.** The scheduler's call of `Schedule` recovers from that one panic, which precedes any change, and picks again.

**Rejected.** A context that is never cancelled would block a close on a hung drive. Unsplit compactions avoid only the failing part, and need more space on a full disk.

**Test.** `TestGrantAfterACancelledManualCompactionStartsNothing` panics without the wrapper.

**Cost.** The fix matches the text of Pebble's message. The test fails if that changes.
