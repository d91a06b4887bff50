# procedures-2: a move deleted the old disks without verifying versions that were archived after its switch

**Found by** an independent model's test of 0.4.0.

**Symptom.** Two new drives of a 3+1 set had stored an object wrongly, and a client overwrote it during the verification. The move ended, and the version was lost although all old disks had been intact.

**Cause.** The verification skipped new counters as newly written, but an entry links the copied files. Had it found the damage, the old disks would have had nothing under the entry's write id, which counted as proof that they were not needed.

**Fix.** The verification [ends with the recorded links](../../decisions/disks/linked-shards.md). Rebuilds, `recover` and the decision to keep the old disks ask them for a linked file's sources too. An unreadable object that is replaced during its check makes the check repeat.

**Tests** that fail on 0.4.0: `TestMoveRebuildsLinkedShardsFromTheOldDisks` (all but its promotion), `TestBitRotSeeds`. The script held in 3 of 3 runs.

**Cost.** The verification also reads the uploads that are completed while it scans. A rebuild from the old disks takes one more round for each link in a chain.
