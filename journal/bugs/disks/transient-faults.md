# Transient faults: the seeded test, and the audit of destructive calls

Random kills and partitions had found none of the bugs in which a disk destroyed intact data ([storage-10](storage-10.md) and its relatives).
The rule behind their fixes: stored bytes are removed, overwritten or hidden only on positive evidence that they are obsolete, or that the set can do without them now.

## Tests

| test | fault | result before the fixes | after |
| --- | --- | --- | --- |
| `TestTransientFaultSeeds` | 11 classes of operations in 13 activities, with a seeded path, error, rate and duration | 10 of 286 seeds failed | 0 of 2,143 |
| `TestTransientFaultSeedsWithInvertedScope` | the same, so that CI runs each pair of class and activity both on one node and on all | not run | 0 of 1,001 |
| `TestMigrationSurvivesATransientFaultAtEveryOperation` | 1 or 20 failures from each operation of a migration on | see the panic below | passes |
| `TestUnmountAtEachOperationOfAnOpenCreatesNothing` | the directory vanishes at each operation of an open | failed | passes |

## Bugs found

The model that wrote the fixes found the first with the new test. Earlier reviews by models had noted the others by reading.

| bug | cause | fix | test |
| --- | --- | --- | --- |
| One failed directory listing during the upgrade from 0.1.0 could panic the node. | `pebble.Open` failed after its flush had started a goroutine, which then used the released file cache. | After a flush the guard fails the disk, and gives Pebble an empty listing. | the migration test above |
| A read error during a salvage destroyed the payloads in the old journal, and two failed `stat` calls gave up a file. | The conversion replaced the file, with zeros for what it could not read. An unmounted drive counted as an empty file. | The open fails until the error has lasted for 30 s, and verifies the directory. | `TestSalvageWaitsForATransientReadError` |
| L11: damage in the `MANIFEST` stayed hidden until a start. | The scrub did not read that file. | The guard keeps a checksum of what Pebble has synced, and the scrub compares it. | `TestScrubFindsADamagedManifest` |
| L13: a torn append after the upgrade from 0.2.0 could destroy synced payloads. | It continued a sector of which version 2 had no copy. | The disk starts a new payload file. | `TestUpgradeDoesNotAppendToAPayloadFileOfVersion2` |

## The calls in `internal/disk` that remove or replace data

| call | evidence |
| --- | --- |
| `discardIndex`, `createIndex` beside an identity, the overwrite of an unreadable last write | `checkDiscard`; for a scrub or a command, Q healthy disks; for a dropped disk, the placement table |
| `Format` | no identity, and no index that was ever opened |
| Pebble's removal of files | its `MANIFEST`, after a read-only check that the journal continues it |
| `journal.Open` | a readable torn write, or a file that no link leads to and that has no later entries |
| journal recycling | a flushed checkpoint |
| `convertQuarantinedFile`, `trimQuarantine` | the file was read, or has failed for 30 s |
| `removeQuarantinedIndex`, `dropSalvagedPayloads`, `findLeftovers` | the disk has caught up |
| `collectWrite`, `removeUnlistedPayloadFiles` | the index does not list the file |
| `removeFiles` | every live payload was read and appended again; one failed read keeps the file |
| `writeFile`, `publishStagedFile` | a verified decode; a replacement is whole and synced |
| `restorePayloadTail`, `writeIdentity` | an intact second copy |
| `RemoveShardFiles`, `FreeLoggedPayloads` | Q members have a later version, or have purged one |
| `removePreviousManifest` | every durable marker selects a later one |
| `LinkSegment`, `RetainPrepares`, `removeObsoleteObjects` | they change only an unfinished copy |

## Left as they are

- A read error that outlasts a discard and 30 s more still costs that disk the payloads in the affected journal sectors. The set had a quorum, or an operator had confirmed.
- [L12](L12.md), [L14](L14.md), [C14](C14.md) and the rest of [L15](L15.md).
