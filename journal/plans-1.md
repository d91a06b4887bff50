# plans-1: a plan during a handoff measured no data

**Found by** a model that read the code, as a lead. The simulation showed it; it was not tried on real processes.

**Symptom.** A plan that was made just after the switch of a split moved "0 B", so it would have passed the check of free space on any drive.

**Cause.** The size of the data comes from serving disks without foreign keys. The copies did not serve yet, and all other disks had foreign keys.

**Fix.** If no disk can be measured, the planner uses the disks in a handoff with the share of their parent, whose keys they still hold.

**Test.** `TestPlanDuringAHandoffHasSizes` failed before the fix.

**What remains.** By reading, the size is still 0 if the handoff has ended, every copy is unreachable, and no other disk has deleted its foreign keys yet.
