# drives-4: after growth, the successor of a hung drive got no subdirectory disks

Found by an independent model that tested the fixes for storage.

**How it showed.** The fix of [leads-5](../disks/leads-5.md) opened only the root directory of the new drive, and moves stalled.

**Cause.** Only the tasks of moves create a subdirectory. They were blocked on the old drive, sometimes while they held that subdirectory's slot.

**Fix.** The replacement of a root directory abandons the drive's subdirectories with their slots, and signals the service for moves, which starts that drive's tasks again.

**Tried and rejected.** Restarting the tasks of all drives was rejected, because two copiers could then write to one healthy disk.

**Tests.** `TestNewDriveIsOpenedInPlaceOfAHungOne` now also checks the slot and the signal. `TestBlockedTaskStartsAgainOnTheSuccessorOfAHungDrive`, added later, covers the restart of a task, and fails without it. A test with real processes and a frozen drive was tried first, and passed without the fix: a task blocks only if it opens a subdirectory before the top directory is offline too.

**On the real programs.** The script held in 4 of 4 runs.

**Cost and limits.** None known.
