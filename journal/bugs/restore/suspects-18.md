# suspects-18: rolled-back drives were served as current after a cache loss

**Found by** a model that analysed the open bugs of 0.3.2.

**Symptom.** At 3+1, two drives were rolled back to snapshots, and their nodes lost their cache directories. The one node that had seen the later writes was down. The set was ready, returned an overwritten and a deleted object, and answered 404 for an acknowledged one.

**Cause.** Sync marks were in the cache directory, whose loss is an ordinary fault. They had been put there so that emptying it would permit a restore.

**Fix.** They are in the [state directory](../../decisions/cluster/state-directory.md), with all other evidence. `shardwalk restore` clears them.

**Tests.** `TestRolledBackDrivesAreRecognizedAfterACacheLoss` and `TestCacheDirectoriesHoldOnlyListingBlocks` fail with the marks in the cache directory. The script `suspects/18` omits the creation stamp from its snapshots, so that only the marks reveal them. It showed the bug in 1 of 1 runs of 0.3.2, and held in 3 of 3.
