# Review of moves, barriers, the proxy and key permissions

A model that wrote none of this code read it line by line before 0.2.0, looking for schedules that break G1 to G5 or I14.
Each finding has a test that failed before its fix. The random schedules had passed with all of them.

## Findings

| fault | cause | fix | test |
| --- | --- | --- | --- |
| A key that was limited to a prefix could list every key before it, with sizes and ETags. | Any key gets a grant, and so signs its own tokens. The node authorized the `prefix` parameter, and listed from the token's position. | A position before the prefix is refused. | `TestTokenWithAPositionBeforeItsPrefixIsRefused` |
| A presigned copy stored an empty object over its target. | boto3 puts `x-amz-copy-source` in the query. Authentication turns it into a header, but routing came first and chose PutObject. | Routing also looks at the query. | `TestPresignedCopyIsRoutedAsACopy` |
| A full cluster could not grow. | The first drive of a set to fill up gets records without shards, cannot rebuild them, and stays `healing`. The switch waited for it, and only the switch frees space. | A voting disk that is full does not hold up a switch. Its children rebuild. | `TestFullDiskThatCannotHealIsMoved` |
| A set had no quorum until an operator freed space, and all listings failed. | Targets that filled up between the last pass and the seal refused the last few writes. | The rest of a copy that was current may use the reserve. | `TestHandoffFinishesOnDrivesThatHaveJustFilledUp` |
| Some nodes did not learn of a table. | Each node asked one fixed peer, and others only if that one failed. Among 7 nodes, three asked only each other. | Each exchange also asks a random node; in a wide cluster one in 30 does. | `TestEverySubsetOfNodesLearnsAMissedTable` |
| An upload above 256 KiB that began during a handoff got 503 at once. | It streamed to disks that did not serve yet, and a stream cannot be repeated. | It first waits with a read of its key. | `TestRequestsInProgressOutlastASwitch` |
| A child's disk voted without its parent's orphan marks. | The copier remembered the digest for which it had copied marks. A source that was emptied during that call listed none, and had the same digest again after healing. | It also remembers the source's boot. | `TestCopyRepeatsOrphanMarksAfterItsSourceIsReplaced` |
| `ls` and `du` got cached blocks without a quorum. The blocks were right, but G1 demands an error. | Only the proxy's lease checked it. | Each block needs the node's report. | `TestCachedBlocksAreRefusedWithoutAQuorum` |
| `diff` crashed on a Parquet manifest with a damaged footer. | The library panics. | That becomes an error. Three single-bit flips at each byte of a small manifest gave no wrong list of keys (two slow cases were not compared). | `TestParquetManifestWithADamagedSchemaIsRefusedOrWhole` |

Each of the first two lies between two features that are right by themselves. The comment on a grant said that "the other fields of
a token affect only the listing that uses it". That was true, and stopped being enough when keys got prefixes.

The third was missed by reading. It showed when a local cluster on four file systems of 300 MiB was filled until it refused writes, and then
given four more nodes: the reason for which most clusters grow. The move stood at "copied 100%" until the wait was ended, in two runs of two. After the fix
it took 5 s (with objects of 200 kB instead of 100 kB), and the first old drive went from 225 to 122 MiB. The simulation has a full-disk fault, but always repairs it before it checks
liveness. A fault that only the tested operation can repair needs a script.

## Suspicions that proved wrong

- **`recover` loses the placement table.** The coordinator's periodic read finds the sequence behind its own table, and decides that table again
  (`TestRecoveryRestoresThePlacementTable`). A move also finishes after a recovery before or during its handoff (`TestMoveFinishesAfterARecoveryBeyondParity`).
- **A retired disk that was never sealed revives keys.** The children inherit its superseded boot number (`TestRetiredDiskReturnsAfterASplit`).
- **A completion links parts in the wrong directory after a switch.** Committed files move with their records, and uncommitted ones are encoded again.
- **A copy misses a purge, which is not logged.** It keeps tombstones at or below the floor that it inherits, and drops them itself.
- **A catch-up brings a sibling's keys back from the change log of a directory that was taken over.** Every store passes `replaceRecord`, which drops foreign keys.
- **Feed positions are taken for those of another group after a switch reorders the groups.** Feed ids are random, and every group must cover a query.
- **A superseded marker write returns the epoch zero,** which would mean "any recent block". Only objects, parts and access keys are superseded without a commit.
- **An excerpt holds some live key of a common prefix instead of its first,** and drops the prefix when that key is deleted. A merge ends its coverage at the
  first key after which a disk skipped wrongly.
- **Overlapping polls skip changes.** Each reply starts at a cursor whose count of changes is known, and is discarded if the following of its disk began or ended meanwhile.
- **The proxy reuses a decoder or a rendering that a page still sends.** A page releases its references after its last write to the socket.
- **Range digests match although two disks cut their ranges differently.** They may, and then the records are equal, so the run is the answer of both.

## Left as they are

These were read, and not reproduced.

- A copy has a new change log, so its peers' cursors no longer expose an older copy of its source (I12). That matters only if more than `P` sources are restored during the handoff.
- A PUT whose client sends nothing for 20 s across a switch, or has not yet filled its first stripe, may find the old disks deleted. It gets an error.
- If the set with the tables is lost while only an absent node has the newest one, that version can be decided a second time, differently.
- A target that restarts during a handoff forgets that its copy was current, and so does not use the reserve.
