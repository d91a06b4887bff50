# sectors-3: a salvage or a rebuild kept reading a slow bad sector

Also sectors-4, which the fix of [volumes-1](volumes-1.md) caused.

**Found by** an independent model that tried to break that fix.

| id | symptom | cause | fix | test that fails without it |
| --- | --- | --- | --- | --- |
| 3 | After `disk replace` or a lost index, the disk went offline every 24 s for good. | The salvage's read ended the boot, and the next boot scanned the file again. | It uses the directory's memory of slow failures. | `TestSalvageReadsASlowSectorOnlyInItsFirstScan` |
| 4 | With a node down, writes of other keys took 12 s each. | The rebuild lacked a source, and asked its own disk for the bad block at every pass. | After a second slow failure, those bytes rest for ten times its duration, up to 5 minutes. | `TestRebuildWithoutASourceDoesNotKeepReadingASlowSector` |

A remembered failure now applies only to reads that contain all of its bytes. Under the first rule, any overlap, one failed window would have hidden each of its intact sectors from the salvage.

The script of 4 held in 3 of 3 runs. **That of 3 still fails, and is an expected failure:** it allows 140 s, and the disk is ready after 178 and 186 s in two runs with a longer limit.
Seven reads of 24 s remain. Skipping the whole window of a slow failure would avoid some, but give up intact payloads that a recovery may need. The finder's variants with a lost `MANIFEST` and with a sector in a table were not run again.

**Cost.** After a passing fault with repeated slow errors, a block can stay unreadable on that disk for up to 5 minutes, unless a reader asks for it ([media-1](media-1.md)).
