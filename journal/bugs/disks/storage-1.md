# storage-1: a crash loop made intact disks count as older copies

**Found by** an independent model that tested storage, and as growth-13 by one that tested growth.

**Symptom.** After 65 starts without a vote, every disk of a set reported itself as an older copy. The set answered 503 until `recover --confirm`.

**Cause.** A disk remembers 64 boots. It forgot the last one that had voted, which the cursors of its peers still named, and an unknown boot is the evidence of a restore (I12).

**Fix.** `startBoot` never evicts `VotingBootID`. An unknown boot still means a restore.

**Tests.** `TestSetServesAfterManyStartsWithoutAQuorum`. Both scripts held in 3 of 3 runs on the fix.

**Cost.** None. A set that an earlier release has already marked still needs `recover`.
