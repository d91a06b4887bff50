# L14: one damaged table costs all records of its disk (open)

**Found by** a model that reviewed the salvage.

**Symptom.** A disk with one damaged table keeps its shards, and gets all records from its peers. Beyond parity, `recover` cannot use the records of its other tables.

**Why the disk cannot count as complete.** The damaged table may have held a later version or a tombstone of any key in its range. A run in which it did and one in which it did not leave the same readable bytes. A disk that voted with its other records could therefore revive a deleted key (I6).

**Not attempted.** A recovery could take those records as it takes those of an older copy. Within parity that would gain nothing.

**Test.** `TestKnownBugOneDamagedTableCostsAllRecordsOfItsDisk`.
