# prepares-1: read errors counted as proof that a write had never committed

**Found by** a model that read the code, as a lead. The simulation showed it; it was not tried on real processes.

**Symptom.** Only an absent disk had committed a write. Another disk was replaced while two more could not open their shard files. It became ready without its shard, so further replacements could have destroyed the version that wins when the absent disk returns.

**Cause.** `rebuildListedPrepares` took every `ErrShardsLost` for that proof, including `ErrShardReadsFailed`, whose shards may be intact. [volumes-7](../disks/volumes-7.md) was the same mistake for committed objects.

**Fix.** Such a write is undecided, like one whose shards are on unreachable disks.

**Cost.** If the read errors last, the replaced disk is not ready until the write is committed, overwritten or cleaned up.

**Test.** `TestReadErrorIsNoEvidenceAgainstAFailedWrite` failed before the fix.
