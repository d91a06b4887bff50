# storage-4: the sample of shard files was always the 128 oldest

**Found by** an independent model that tested storage.

**Symptom.** A disk without the newer half of its shard files became ready. The replacement of another disk then destroyed 300 of 600 objects.

**Cause.** The check read the first entries of a list that is ordered by write id, and so by time. The periodic check also began at the oldest file in each boot.

**Fix.** `SampleShardFiles` draws 128 payloads uniformly, and adds the 16 newest, which a copy of a running disk most likely lacks. The periodic check starts at a random one.

**Tried and rejected.** Seeking to random write ids needs no scan, but favors the files that follow idle periods.

**Tests.** `TestSampleFindsTheLossOfTheNewestShardFiles`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** One scan of the index's list of large objects after each start, absence or newly found damage.
