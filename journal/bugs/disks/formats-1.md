# formats-1: earlier releases open disks that they cannot read

**Found by** the developers, by reading.

**Symptom.** 0.3.0 and e9d423d were started on disks that 0.3.1 had written. Both became ready. Each object that had been copied onto itself got 503, and `status` said that it "cannot be rebuilt". In that short run nothing was lost: after a second upgrade, all objects were readable. Those programs also ignore the promises and markers on which newer guarantees rest.

**Cause.** Payload headers got a format 2, but the disk's version stayed 3.

**Fix.** The version is 4, in the identity files and in the protocol state. A subdirectory of a move is converted when it opens, and no program opens it below a refused root.

Raising the number alone would have caused three new bugs:

| bug | fix | test |
| --- | --- | --- |
| On an exhausted drive the two new identity files took ballast that the open needed. | Without space, they are overwritten in place, one after the other. | `TestExhaustedDiskOfVersion3MigratesWithItsLastBallastFiles` |
| The first boot insisted on room in the journal. | For version 3 it defers the new state, like any other boot. | `TestDiskOfVersion3MigratesWithoutRoomInItsJournal` |
| The identity file's new change time made every disk count as a restored copy. By the code, such a disk is not ready while an absent one may have committed an interrupted write. | The first boot carries the stored time over, if it was that of the replaced file. | `TestMigrationDoesNotMakeADiskCountAsACopy` |

**Tests.** Each of those fails without its part, and `TestEarlierReleasesRefuseAConvertedDisk` without the number. `TestMigrationSurvivesACrashAtEveryOperation` now covers both releases of version 3. The script held in 3 of 3 runs, in 3 of 3 with full drives, and in one with e9d423d.

**Cost and limits.** The first start of 0.3.1 ends the way back, even for a disk that stays withheld. After a kill between the new identity and the first boot, the disk counts as a copy once, which only makes it more cautious.
