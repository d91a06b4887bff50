# placement-3: concurrent rotations disable a key

Found by an independent model that tested the fixes of moves and restores.

**Symptom.** Two overlapping `key rotate` commands succeeded, and both secrets got 403.

**Cause.** The fix for [leads-8](../restore/leads-8.md) ordered rotations by a serial from the clock. The lower one could commit last, and then looked like a restored record.

**Fix.** A record lists hashes of the secrets that its rotation has read and replaced, and nodes remember those. Only a restore or a recovery can bring one back. No clock is involved.

**Rejected and failed tries.** A counter in place of the clock would still fail with three commands.

**Tests.** `TestConcurrentRotationsDisableNoKey` fails without the fix. The script, and that of leads-8, held in 3 of 3 runs.

**Cost and limits.** No release had the bug. A node remembers 400 secrets of each key.
