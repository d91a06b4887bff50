# plans-1: a plan during a handoff measured no data

**Found by** a model that read the code, as a lead. The simulation showed it; it was not tried on real processes.

**Symptom.** A plan that was made just after the switch of a split moved "0 B", so it would have passed the check of free space on any drive.

**Cause.** The size of the data comes from serving disks without foreign keys. The copies did not serve yet, and all other disks had foreign keys.

**Fix.** If no disk can be measured, the planner uses the disks in a handoff with the share of their parent, whose keys they still hold.

**Test.** `TestPlanDuringAHandoffHasSizes` failed before the fix.

## After the handoff

The size was still 0 if the handoff had ended, every copy was unreachable, and no other disk had deleted its foreign keys yet. The simulation confirmed that lead: 0 bytes instead of 27 MB. It was not tried on real processes.

**Fix.** The table no longer has the parent then, so such a disk estimates the share that it stores from the foreign keys among its first 1,024 objects. As before, it counts only if no other disk can be measured.

**Rejected.** Refusing the plan would block the removal of the unreachable nodes. Using the child's share would overstate the data by the factor of the split.

**Test.** `TestPlanHasSizesWhileEveryReachableDiskHasOutOfRangeKeys` fails without the fix.

**Cost.** A plan reads those records. [capacity-4](capacity-4.md) corrects the estimate of a disk that has begun to delete.
