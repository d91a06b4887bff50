# storage-2: the count of lost objects outlived them

Found by an independent model that tested storage, and as operator-3 by one that tested the operator's tools.

**How it showed.** After lost objects were deleted, `status` still counted them. A shard that the disk missed later was not rebuilt, and the disk stayed ready.

**Cause.** A rebuild pass was skipped while the list of missing payloads was no longer than the last count of lost objects, and only a pass updated that count. An empty list sent no signal at all.

**Fix.** The disk counts additions to and removals from the list. A pass runs whenever that count has changed, and the supervisor signals while any object is counted as lost.

**Tests.** `TestDeleteOfALostObjectClearsItsCount` and `TestPayloadThatFollowsALostObjectIsRebuilt`. Both fail without the fix.

**On the real programs.** Both testers' scripts held in 3 of 3 runs.

**Cost and limits.** A disk with lost objects reads its list again after each change to it. It does not try those objects again.
