# Review of the payload repair

A second reader tried to break the [salvage and the repair of failed reads](../decisions/disks/payload-salvage.md). Clusters had four local nodes at 3+1.

## Faults

| fault | before | after |
| --- | --- | --- |
| 0.2.0 is killed, and then upgraded. Nothing is damaged. | the last 8 of 16 objects lost on all disks | 0 |
| Three disks' payload files fail with `EACCES`; each disk is replaced; `recover --delete-lost` | 261 of 300 intact objects deleted | 0 |
| 0.2.0 fills 38% of a 256 MiB disk with arrays of the 64-bit integer 513; the index is lost | 96% full, not healed after 156 s | 40% full, healed and read in 10 s |
| The index of 0.1.0 is lost before its payloads have moved | all small shards lost | only those in damaged blocks |
| A payload file has a damaged inode, so that its removal fails too | disk offline for good | only its payloads are rebuilt |
| An object has a copy of a peer's payload file, and its own frame is damaged | the peer's shard hides the disk's own | ignored |
| A power loss tears the first sector of a payload file that follows a rotation | its synced payloads are lost | restored |
| A payload file is empty when it is sealed | never collected; if missing, a read error at each start | collected |

The first three were measured on clusters, and the others in the tests of package `disk`.

**The kill.** The open compared the active file with a size that included the journal's appends, so every kill counted as a truncation. The handling of a truncation relocates
the journal's payloads, which hid the mistake from all tests: it cost only a false read error. But it parsed frames, and 0.2.0 wrote none.
Both causes are fixed: the check uses the synced size, and the relocation takes the locations from the index.

**Unreadable files.** The scan skipped them, the disk then reported their payloads as absent, and the collector deleted them. Keeping them for good would stop a full disk from healing.
Excluding only those files from collection needs a durable list. The salvage now stays unfinished, which needs no new durable state, until no payload is missing or the space is needed.

**Imitated headers.** The bytes `01 02 00 00 00` parse as a header of 0.2.0, and no candidate can be verified without a write id. A window of the scan now lists four for each fingerprint.
Content with distinct imitations passes that, so dense candidates are also dropped once half of the free space is used. With one every 9 bytes, the disk ended 59% full after 46 s.

**Payloads of 0.1.0.** Its tables are not compressed, so the search by checksums would work on them unchanged. But 0.2.0 compresses what it compacts, and a write-ahead log splits values at
its blocks. Each file is therefore decoded by Pebble's readers and replaced with frames, which needs room for one file. A disk that was 71% full healed in 16 s, and ended 72% full.

## What held

- Three runs of 14 rounds, starting from 0.1.0, 0.2.0 and this version. Each round wrote, overwrote and deleted objects, killed all nodes, damaged one file, and killed that node three times during its repair,
  sometimes with another loss of its index. No object was lost or revived, and the final deletes emptied every payload log.
- One disk destroyed and two indexes lost, with objects from 0 bytes to 20 MiB of each release: `recover --delete-lost` deleted none of 40.
- Lost indexes in the sources and copies of a running move, and afterwards in directories that it had created or taken over: all 900 objects stayed readable.
- All payload files of a disk that was 80% full became inaccessible, with and without its index. It healed in 21 s.
- The move of 0.1.0's payloads wrote 194 MiB for 98 MiB, and 719 MiB for 293 MiB. The guess that its compactions take quadratic time was wrong.

## What is left

- An inaccessible subdirectory of the shard files takes the disk offline at each write there, until an operator corrects it. [Fixed later](promises-moves-and-repair.md).
- The header of an empty or large object of 0.2.0 is not salvaged. Any other disk has a copy.
- The first append after the upgrade continues a sector of which the journal has no copy.
- A rebuild reads the salvaged copy on the committer, which delays other writes on a slow drive.
- A disk of 0.1.0 that has lost its MANIFEST and has no free byte stayed offline, for lack of room for its new identity.
