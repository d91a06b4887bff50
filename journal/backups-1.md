# backups-1: a refreshed backup with a faulty `manifest-tail`

Also backups-3, which the fix of [formats-2](formats-2.md) caused.

**Found by** an independent model that tried to break that fix.

| id | symptom | cause | fix | test that fails without it |
| --- | --- | --- | --- | --- |
| 1 | After 4 s of read errors at a restore, the cluster served the replaced drives' indexes, and lacked 300 of 600 keys. | Only a bound on the markers showed that there were two indexes, and 0.2.0 wrote none. | A copied directory with two markers does not open while its tail fails to read. | `TestCopiesWithoutAMarkerBoundWaitForTheManifestTail` |
| 3 | One damaged byte in the tail kept a disk refused for good. | A refusal never heals. | The disk is withheld, and healed once its set can spare it. | `TestTwoCopiesWithoutAManifestTailAreHealed` |

The first test checks why the disk waits, because its fixture's old index has a damaged journal and would not open anyway. Both scripts held in 3 of 3 runs.

**What remains,** by reading. A tail that stays unreadable still keeps a disk with a bound refused. One that is missing or damaged still lets a backup without a bound open its older index.
