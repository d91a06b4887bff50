# commits-4: a power loss brings back a sync mark of release 0.3.0

**Found by** an independent model that tested the latest commits.

**Symptom.** That of [durability-1](durability-1.md), after an upgrade, a recovery and a power loss: the set answered only 503.

**Cause.** Such a mark has no boot number, so it never counts as outdated, and its successor was not synced.

**Fix.** The mark that replaces it is synced.

**Test.** `TestPowerLossRestoresNoMarkWithoutABootNumber` fails without the fix. The script, which needs the binary of 0.3.0, held in 3 of 3 runs.

**The rest.** The disk does not wait for that sync, so a power loss just after its first vote still had the effect. Since [formats-1](formats-1.md), 0.3.0 cannot write a mark after an upgrade. The catch-up therefore stores `HasVotedInVersion4` in the batch that lets the disk vote, and every mark without a boot number is outdated from then on. `TestMarkWithoutABootNumberCountsOnlyUntilTheFirstVote` fails without that. No script hits this window.

**Cost.** One sync for each disk at the upgrade, and one field of the protocol state.
