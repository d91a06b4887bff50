# volumes-9: `status` showed the scrub of a replaced disk as running

**Found by** an independent model that tested faults of file systems and drives.

**Symptom.** A disk that was replaced during a scrub showed that scrub as running until its next one.

**Cause.** The scrub's status outlasts a boot of the disk, so that its count of damage stays visible. Only a scrub that ended, or discarded the index itself, cleared `IsRunning`.

**Fix.** Whenever the scrub loop loads the stored state, it derives `IsRunning` from that state and from a pending request.

**Tests.** `TestScrubOfAReplacedDiskIsNotShownAsRunning` failed before the fix. The script showed the bug in 2 of 2 runs before, and held in 3 of 3 afterwards.

**What remains.** The flag is cleared once the new disk votes, not during its catch-up.
