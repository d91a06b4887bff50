# L12: undetected damage counts against the parity (open)

**Found by** the model that wrote the [salvage](../../decisions/disks/payload-salvage.md), as a known limit.

**Symptom.** At 3+1, one shard has a flipped bit that nothing has read, and another drive is emptied. The object then gets 503.

**What the store guarantees.** No step of its own causes this. A discard keeps the disk's shards, and the rebuild then finds the damage and repairs it from them (`TestReplacementBesideLatentDamageLosesNothing`).

**Why the rest has no fix.** Two of the four shards are gone, and three are needed. A check before the replacement cannot exclude that: in one run the bit flips just after the check, and in another it does not. The removal of a drive also needs no command that could be refused. The scrub bounds how long damage stays unread.

**Test.** `TestKnownBugReplacementBesideUndetectedDamageLosesAnObject`.
