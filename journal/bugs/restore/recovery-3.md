# recovery-3: the first `recover --confirm` after damaged journals answers "set is moving"

Noticed by an independent model that tested the latest commits, whose script repeated the command.

**Symptom.** All disks were withheld after damage in their last write. In 5 of 24 runs, the first `recover --confirm` got 503. A second one worked, but its report no longer named the withheld disks.

**Cause.** Only the withheld drives had the placement table. Each node got it, and with it another history id, when its drive opened. The command took the first refusal between two ids for a failure.

**Fix.** The command repeats such a call within its timeout, also where a cold start changes the id during the recovery.
A drive's later table is now published before the drive counts as online. It used to follow up to 250 ms later, and by reading, a recovery could have begun a new incarnation in between.

**Tests.** `TestFirstRecoveryOfFaultedDrivesSucceeds` failed for 3 of its 5 start offsets without the fix. The script `commits/1` now requires the first command to succeed, and held in 24 of 24 runs.

**Cost.** None.
