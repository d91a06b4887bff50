# Review of the journal, the space for repairs and the migration

A model that had written none of [the journal's blocks](../decisions/disks/journal-damage.md) or [the space for repairs](../decisions/disks/repair-space.md) read them and tried to break them.
Each test below failed before its fix. The clusters had four nodes at 3+1, and full drives were 192 MiB of tmpfs.

## Faults

| fault | fix | test |
| --- | --- | --- |
| A torn append to Pebble's `MANIFEST` destroyed the earlier edits in its sector, and the disk lost its index. | Each sync also stores that sector in `manifest-tail`. | `TestTornManifestAppendCostsNothing` |
| Two damaged, unused blocks at the journal's end cost the index, even after a clean stop. | A stop leaves an empty file whose name has the end. | `TestDamageOfUnusedBlocksIsHarmlessAfterAStop` |
| A reader of the change log that finds both alternating blocks torn rejects every cursor. The test damages them; the race itself was not observed. | The last entries come from memory. That replaces the second read. | `TestChangeLogDoesNotNeedTheBlocksBeingRewritten` |
| A stop just after the drive had filled up spent ballast on its checkpoint. | It measures the free space first. | `TestCleanStopKeepsTheBallastOfAFullDrive` |
| Garbage under 1/32 of each payload file was never freed, even on a full disk. | 1/256 suffices if that makes room for clients. | `TestDeletesMakeRoomForClients` |
| The collector counted the space held for repairs as free, so a repair that never ends made deletes useless. | It uses the clients' budget. | the same |
| The ballast for compactions grew to twice the tables, which on a drive of 0.1.0 hold the payloads. It took all that deletes freed. | Those payloads count up to 1/64 of the drive. | `TestIndexedPayloadsDoNotGiveTheFreeSpaceToTheBallast` |
| Each restart let repairs take half of the remaining space. | They leave room for a compaction. | `TestRepairsLeaveRoomForACompaction` |
| Replaced payloads are appended, so they took the collector's ballast. | They stop before it. | `TestRepairsWithoutAFreeByte` |
| Drives of 0.2.0 without a free byte migrated, but stayed `healing` for a few shards in 6 of 6 runs. | Missing shards may take two spare ballast files. 4 of 4 runs then became ready. | the same |
| The simulation's `kill` failed one sync, so a node's other drives stopped cleanly. | It fails every write and sync of a journal. | `TestKillWritesNoCheckpointOnAnyDrive` |

Killing 0.2.0 under load and upgrading also made up to 24 of 3,000 objects unreadable. The open compared the active payload file with a size that included the journal's bytes; the review of payloads fixed that.

| on a cluster | before | after |
| --- | --- | --- |
| full of 30 KiB objects, every 40th deleted: payload log freed on a disk | 0.6 MiB | 3.2 MiB |
| full drives of 0.1.0, a fifth deleted: ballast, free space, next PUT | 56 MiB, 25 MiB, 507 | 12 MiB, 68 MiB, 200 |

If another program holds the whole reserve of 48 MiB, that PUT still gets 507, and should: the deletes free only 27 MiB.

## Rejected

| option | reason |
| --- | --- |
| a new `MANIFEST` for each edit | Pebble ignores a small `MaxManifestFileSize` until the edits outweigh a snapshot. Rewriting the file costs its whole size; the copy costs 8 KiB and one sync for each flush or compaction. |
| recording a clean stop in the checkpoint | Each open would need a flush before its first append, also on a full drive. Removing a file needs no space. |

## What held

`TestRepeatedPowerLossIsNeverTakenForLoss` cuts the power 6,000 times: in entries, end marks, links, new, recycled and extended files, journals of 0.2.0, and the open's own repairs.
Each time it keeps a random subset of sectors and may destroy one block. No entry was lost, and no loss was reported. A clean stop abandons a hung drive, and writes nothing to an emptied or replaced directory.
By reading, no sync can miss a write error.

The disk fixture's `closeHost` skips the checkpoint, which keeps the replay under test but had left the real stop without fault tests; `clean_stop_test.go` has them.
The journal tests' larger segments match the larger bodies, and their assertions are unchanged. `TestFullDiskThatCannotHealIsMoved` still catches its broken variant.

## Left

- After a crash, two damaged blocks at the end cannot be told from two lost writes. That includes one torn write that destroys both, and older damage in a recycled file. The disk reports it and is healed.
- A deleted or truncated last segment, or damage to its header, costs the index even after a clean stop.
- No schedule of the simulation stops a node cleanly.
