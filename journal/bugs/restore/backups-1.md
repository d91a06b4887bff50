# backups-1: a refreshed backup with a faulty `manifest-tail`

Also backups-3, which the fix of [formats-2](../disks/formats-2.md) caused.

**Found by** an independent model that tried to break that fix.

| id | symptom | cause | fix | test that fails without it |
| --- | --- | --- | --- | --- |
| 1 | After 4 s of read errors at a restore, the cluster served the replaced drives' indexes, and lacked 300 of 600 keys. | Only a bound on the markers showed that there were two indexes, and 0.2.0 wrote none. | A copied directory with two markers does not open while its tail fails to read. | `TestCopiesWithoutAMarkerBoundWaitForTheManifestTail` |
| 3 | One damaged byte in the tail kept a disk refused for good. | A refusal never heals. | The disk is withheld, and healed once its set can spare it. | `TestTwoCopiesWithoutAManifestTailAreHealed` |

The first test checks why the disk waits, because its fixture's old index has a damaged journal and would not open anyway. Both scripts held in 3 of 3 runs.

## backups-1b

The developers named two further cases by reading, and a later model ran them.

| case | symptom | fix | test that fails without it |
| --- | --- | --- | --- |
| The tail is missing or damaged, and the older copy has no bound. | With the tail deleted on all disks, the cluster was healthy on the replaced drives' indexes, and lacked 300 of 600 keys. | A copied directory with two markers, the marker of an open and no tail is withheld. | `TestCopiesWithoutAMarkerBoundOrAManifestTailAreFaulted`, which checks the reason, and the script `backups/1b` |
| The tail stays unreadable. | The disk was refused for good. | The refusal includes the read error, so after 30 s it counts as damage. | `TestTwoCopiesWithAManifestTailThatStaysUnreadableAreHealed` |

`TestTwoCopiesAreRefusedWhileTheManifestTailIsUnreadable` now sets `DiscardsNeedQuorum`, as a node does. Without it, a disk discards its index at the first repeated read error.

**Cost** (by reading). A copy of a disk that crashed between two markers, and whose tail is also damaged, heals in full although it could open. If more than `P` disks lack the tail, the set is unavailable.
A backup that only 0.3.0 or earlier has written has no marker of an open, and remains the case of [sequences-4](sequences-4.md).
