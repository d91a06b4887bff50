# operations-1: the restore procedure could erase the list of revoked keys

**Found by** an independent model that tested the operator's tools.

**Symptom.** On nodes that cannot write beside their secrets file and have no `$STATE_DIRECTORY`, a restore by the manual revived revoked access keys.

**Cause.** Such a node silently kept its state in its cache directory, and the manual said to empty that.

**Fix.** The procedure was wrong, and now keeps the subdirectory `state`. The node names that directory in a warning at its start. It has no other place that a restore leaves alone, and refusing to start would stop clusters that follow the manual.

**Test.** The script follows the manual's steps, so its step 2 changed with them. It showed the bug in 3 of 3 runs before, and held in 3 of 3 afterwards. `TestStateInTheCacheDirectoryIsLogged` fails without the warning, and `TestRestoreProcedureKeepsTheStateSubdirectory` without the exception in the manual.

**What remains.** An operator who empties that subdirectory too has the case of [leads-8](leads-8.md), which cannot be fixed. The script `operations/1b` shows it, and is an expected failure.
