# capacity-2: `--safe-to-stop` counted on a healing disk for PUTs

The rest of [runbooks-2](runbooks-2.md).

**Found by** an independent model that tried to break the fixes of plans, status checks and restores.

**Symptom.** At 5+2, one disk was full and another was healing. The check approved a third node, and 10 of 10 PUTs then got 507.

**Cause.** A disk refuses new objects if its rebuild needs its free space, but does not report itself as full.

**Fix.** A stop that takes a writable disk needs a remaining quorum of disks that are both healthy and not full. A set that has no quorum of writable disks stays restartable.

**Tests.** `TestStopThatWouldLeavePutsToAHealingDiskIsNotSafe` fails without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3.

**Cost.** With a full disk in the set, a rolling restart also waits for a healing disk that has room.
