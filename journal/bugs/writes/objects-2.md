# objects-2: batch deletes refuse keys that nobody else writes

**Found by** an independent model that tested objects.

**Symptom.** 96 clients sent DeleteObjects with 1,000 unique keys each. 14% of the keys got `SlowDown` as overtaken, inside a 200 that SDKs do not retry.

**Cause.** A disk remembers its last 27,000 to 54,000 keys, and treated every other key as written when it last forgot one. A batch that waited while the set took that many keys lost the rest of its own.

**Fix.** A disk keeps the sorted hashes of each forgotten generation for a minute, which exceeds the 45 s of a batch. A key that is in none of them is known not to have been written. That
also covers single writes that wait in a queue. One time for each hash slot would saturate at this rate, and touching every key of a batch on arrival would overflow the table.
The first version left those generations out of the bound that a handoff passes to the new disks, which could have let an abandoned write commit after a move.

**Test.** `TestForgottenWritesDoNotOvertakeOtherKeys` in `internal/disk`.

The finder's script held in 3 of 3 runs.

**Cost.** Up to 6.6 MiB for each disk. A set that takes over 900,000 keys while one request waits still refuses it.
