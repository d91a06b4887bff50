# sectors-1: a large PUT waited for hours for hung drives

Also sectors-2 and sectors-8. The fixes of [volumes-8](volumes-8.md) and [volumes-1](volumes-1.md) caused them, and no release had them. Both entries had listed them as costs.

**Found by** an independent model that tried to break those fixes.

| id | symptom | cause | fix | test that fails without it |
| --- | --- | --- | --- | --- |
| 1 | With two of four drives hung, a PUT of 300 MB had no answer after 150 s. | Only the call's timeout ended the wait for a sync. | A disk that goes offline answers its pending prepares. | `TestPutStopsWaitingForTheSyncOfDisksThatGoOffline` |
| 2 | A slow bad sector on a nearly full drive was never repaired. | A slow read made the rebuild write a second file, which did not fit. | Only a failed write or sync does that. A second file that does not fit is removed, and the old one is tried again. | `TestReplacementThatDoesNotFitGivesWayToAnOverwrite` |
| 8 | The same after one failed write. | Blocks in flight brought the removed second file back. | The decision is kept for the shard file, whatever files exist. | the same, with such a block |

The three scripts, and those of volumes-1, -2 and -8, held in 3 of 3 runs.

**Cost.** A sector that fails writes too, in a file that does not fit twice, alternates between both attempts until there is space.
