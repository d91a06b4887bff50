# commits-4: a power loss brings back a sync mark of release 0.3.0

**Found by** an independent model that tested the latest commits.

**Symptom.** That of [durability-1](durability-1.md), after an upgrade, a recovery and a power loss: the set answered only 503.

**Cause.** Such a mark has no boot number, so it never counts as outdated, and its successor was not synced.

**Fix.** The mark that replaces it is synced.

**Test.** `TestPowerLossRestoresNoMarkWithoutABootNumber` fails without the fix. The script, which needs the binary of 0.3.0, held in 3 of 3 runs.

**Cost and limit.** One sync for each disk at the upgrade. The disk does not wait for it, so a power loss between its first vote and that sync still has the effect.
