# drives-4: after growth, the successor of a hung drive got no subdirectory disks

Found by an independent model that tested the fixes for storage.

**How it showed.** The fix of [leads-5](leads-5.md) opened only the root directory of the new drive, and moves stalled.

**Cause.** Only the tasks of moves create a subdirectory. They were blocked on the old drive, sometimes while they held that subdirectory's slot.

**Fix.** The replacement of a root directory abandons the drive's subdirectories with their slots, and signals the service for moves, which starts that drive's tasks again.

**Tried and rejected.** Restarting the tasks of all drives was rejected, because two copiers could then write to one healthy disk.

**Tests.** `TestNewDriveIsOpenedInPlaceOfAHungOne` now also checks the slot and the signal. Only the script covers the restart of the tasks.

**On the real programs.** The script held in 4 of 4 runs.

**Cost and limits.** None known.
