# media-3: a restart dropped a requested scrub

**Found by** an independent model that tested storage, by reading. The test confirmed it; it was not run on real processes.

**Symptom.** `disk scrub` was accepted during a running scrub, and the node restarted. The first scrub resumed and ended, the second never ran, and a corrupt shard among the early keys stayed. The manual advises a scrub before a replacement.

**Cause.** The request was only a signal in memory.

**Fix.** The disk syncs the metadata entry `scrub-request` before the command returns. A scrub clears it after it has stored its start, and before it verifies anything. Earlier releases ignore the entry.

**Test.** `TestScrubRequestDuringAScrubSurvivesARestart` fails without the fix.

**Cost** (by reading). The command fails for a disk that cannot store the request. A kill between the two writes causes one scrub too many.
