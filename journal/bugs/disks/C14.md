# C14: a full disk of 0.1.0 without its MANIFEST stays offline (open)

**Found by** a model that reviewed the salvage.

**Symptom.** The drive has no free byte and has lost its ballast too. The disk cannot create a new index, and stays offline until an operator frees space.

**Why it stays.** The only space that the disk could free is in its tables, logs and shard files, and in that format each holds shards. If the other disks are intact, deleting one is harmless. If P of them have [undetected damage](L12.md) in an object of that file, the deletion destroys it. The offline disk sees the same in both cases, so it keeps its files.

**An attempt, on the real programs.** The search for space that holds no shards found that the open already frees all of it: the tables of records. A disk of 0.1.0 with 30,000 objects lost its MANIFEST and ballast, and its drive was filled. It opened, and had copied 10,762 records when that space ended. One with 100 objects could free only 8 KiB, and stayed offline. A smaller first journal would let it open, but not hold its records. Either disk needs space before it can vote.

**Test.** `TestKnownBugFullVersion1DiskWithoutAManifestStaysOffline`.
