# operator-2: keys that a recovery deleted stay listed

Found by an independent model that tested the operator's tools.

**Symptom.** After `recover --delete-lost`, every node listed 300 keys whose HEAD was 404. The only survivor had missed their overwrites.

**Cause.** The change feed outlived the recovery. It still had the lost versions, and dropped the tombstones as older.

**Fix.** A node starts a new feed for each history id, and [every recovery changes that id](../restore/suspects-6.md). The fence between histories keeps a holder from reading the recovered disks before it has the new id.

**Rejected and failed tries.** A prototype resolved each lower version after a polling gap by a quorum read, which is one more special case. The first two versions of the test passed without the fix, because the survivor caught up from disks that had not yet noticed that they were emptied.

**Tests.** `TestObjectsThatARecoveryDeletesAreNotListed` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** Blocks are walked again after a recovery.
