# capacity-1: `cluster wait` stalled on the files of an unfinished rebuild

The fix of [counters-4](counters-4.md) caused it.

**Found by** an independent model that tried to break the fixes of plans, status checks and restores.

**Symptom.** A cluster grew while one drive was too full to finish healing, and a client downloaded objects. The move did not end within 110 s.

**Cause.** During downloads, the deletion of foreign keys waits for the present deadline of their files. The files of an unfinished rebuild have one of 15 minutes.

**Fix.** The deletion limits each such deadline to the grace period of 20 s. A download's lease still protects its files.

**Wrong guess.** The first test gave a complete object that deadline, and passed without the fix: dropping a record resets the deadline of the files that it lists.

**Tests.** `TestDropOfOutOfRangeKeysDoesNotWaitForAnUnfinishedRebuild` fails without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3.
