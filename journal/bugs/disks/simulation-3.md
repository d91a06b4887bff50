# simulation-3: an intact retired disk counted as blank

**Found by** the simulation, once [T10](../tests/T10.md) allowed losses during a retirement: seed 40237 of `TestRetirementSeeds` failed in 10 of 15 runs.

**How it showed.** At 3+1, disk 2 was restored from an old copy and healed. It was then cut off and retired. Meanwhile disk 0 was restored and healed, and then disk 3 was emptied.
Disk 2 returned intact, but neither it nor disk 3 could ever catch up, so the set had no quorum.

**Cause.** The restore of disk 0 brought back its cursor into the log that disk 2 had lost. A disk ignores such an old cursor, unless that peer knows a higher boot number of it. A retirement raises
that number too. So disk 2 took itself for an older copy of a disk that had rejoined since, and such a copy counts as blank.

**Fix.** While the highest boot that any peer knows is the retirement itself, the disk has not rejoined, and no cursor makes it an older copy. The set relies on none of its records.

**Wrong guess.** The stale cursor first seemed to be one that the coordinator had not advanced yet. That test passed without the fix, because a disk is ready only after its peers have new cursors.
A second version dropped those messages and failed, but with two disks lost at once.

**Test.** `TestRetiredDiskIsNoOlderCopyBecauseOfAHealedLoss` fails in 10 of 10 runs without the fix. With it, that test passed 20 runs and the seed 15. No script shows the bug on real processes.

**Cost.** A disk that really is restored while it is retired now counts as retired too. If `P` others are lost then, the set returns without `shardwalk recover`. It has every record, and reports the objects that lack shards.
