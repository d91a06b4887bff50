# L14: one damaged table costs all records of its disk (open)

**Found by** a model that reviewed the salvage.

**Symptom.** A disk with one damaged table keeps its shards, and gets all records from its peers. Beyond parity, `recover` cannot use the records of its other tables.

**Why the disk cannot count as complete.** The damaged table may have held a later version or a tombstone of any key in its range. A run in which it did and one in which it did not leave the same readable bytes. A disk that voted with its other records could therefore revive a deleted key (I6).

**An attempt.** A prototype read the records of all other tables directly, and kept the highest version of each key. It ran on an index of seven tables, with each left out in turn. Without the newest table of records it returned a deleted object and an overwritten version, and without the older one it lacked a key. Nothing in its result showed which had happened.

The result is a state that the disk never had, so it is not even an older copy. It could serve only a recovery without any survivor, since records come from any other disk and the shards are salvaged anyway. That needs a new kind of source in the recovery and its preview, and was not built.

**Test.** `TestKnownBugOneDamagedTableCostsAllRecordsOfItsDisk`.
