# A brief fault restarted the rebuild of a huge object

**Found by** a model that read `startRebuilds`.

**Symptom.** With no spare shard, one failed read ended a rebuild, and the next began at the first byte. An object that took longer than the time between two such faults was never healed.

**Fix.** A rebuild repeats the read of a stripe whose shards are unreachable but not lost. It waits for as long as it has run so far, up to a minute, so a short rebuild fails as fast as before.

**Test.** `TestLongRebuildOutlastsBriefFaultsOfASource` fails without the fix. It was not run on real processes.

**Cost and limits.** A waiting rebuild keeps its slots. A longer outage, or a restart of the disk under repair, still restarts the object.
