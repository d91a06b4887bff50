# Checking the promises about moves and repair from outside

## The problem

The journal, payload repair, handoffs, table histories and self-copies changed in parallel after 0.2.0. Each change had its own tests, and no test had combined them on running clusters.

## Reproductions of the faults of 0.2.0

| case | result now |
| --- | --- |
| One machine is lost in a handoff | The plan with a chain no longer occurs: none in 1,208 random plans. With another source lost and its target paused, 4,000 of 4,000 objects are readable. |
| The added node dies at the switch, 16 to 17 nodes | Reads, listings and `cluster remove` work. A static count of the disks that wait for siblings still gives 16, because it models the protocol of 0.2.0. |
| `recover` under a stale table, three variants | Refused. With `--without`, 200 of 200 later writes stay readable when the node returns. |
| Removed nodes are formatted with an old cluster file | They fetch the table, and the other nodes see their writes. |
| Inaccessible payload files, then `disk replace` elsewhere | 300 of 300 objects are readable. |
| One bit of an OPTIONS file or a table, and another disk lost | 300 of 300; the table needs `recover`. |
| An unreadable unused journal sector | The disk stays complete. |
| Index damage at 56% use; a full disk is replaced | Both heal. |
| The journal's last entry is zeroed on all disks (adapted to the new format) | 200 after a clean stop, 503 after a kill 5 s later, never 404. |
| Deleted objects with metadata | The payload log peaks at 6.8 MiB and returns to 0. |
| Drives of 0.1.0 without a free byte; kills during the migration | All 4,056 and 5,294 objects are readable. |
| Self-copies with one disk down, during a rolling restart | 288 of 288 get 200. |

## Combined faults under load

Twelve local clusters on tmpfs, from 3+1 to 12+4, ran 50 adds and removals. Each change had one fault during the copy or within 0.4 s of the switch, on as many nodes as its plan tolerates.
Eleven clusters began as 0.1.0 or 0.2.0, and were killed or stopped under load. Those of 0.2.0 were in a copy or a handoff, and five also had a node absent, emptied or damaged at the upgrade.

The faults were a kill, a pause, a partition, emptied drives, a restored snapshot, a permanent loss, damaged files, inaccessible shard directories, `disk replace`, a new plan with a node down, and kills of many or all nodes.

Two clients used the nodes and a proxy. `shardwalk verify` checked 219,118 operations. A boto3 client with one writer for each key recorded 101,897: PUT of up to 1.5 MB, multipart uploads, copies, self-copies, deletes, reads and passes.

| promise | check | result |
| --- | --- | --- |
| G1 | each read against the possible values of its key; at the end, every key with `P` disks of a set down | no violation; no error in 26 final reads |
| G2 to G4 | each pass against the acknowledged keys, sizes and ETags, and its order | no violation |
| G5 | `verify`; a token of the old release on another node after the upgrade | no violation; 6 of 6 |
| A tolerated failure stops no request ([growth](../../docs/operator/grow.md)) | failed boto3 requests on a node that was not faulty, or restarted within 4 s | none |
| It stops no command, and a move resumes after any crash or upgrade | `cluster wait` returns, and every node is ready | 49 of 50, see below |
| A damaged disk heals ([drives](../../docs/operator/drives.md)) | the same, and the final reads | the same |

In the one exception, both identity files of a drive were damaged. The drive stayed offline, and `status` said to empty it. A file of an unknown format looks the same, so the behavior stays, and drives.md now states it. That run ended without its final reads.

Not checked here: a power loss that drops unsynced writes, hung and unmounted drives, descriptor limits, full drives during a move, and the expiry of tokens.

A wrong guess: the first runs reported wrong ETags. The checker had missed that the copy of a multipart object gets the MD5 of its content.

## An inaccessible shard subdirectory

A write, a removal or the search for leftovers in it took the disk offline. The rebuild of its shards is such a write, so the disk never healed. A move could not delete the directory either, and never ended.

| option | result |
| --- | --- |
| Refuse the writes and stay online | Not built. The disk would never heal. |
| Rename the subdirectory, and create it again | Not built. A wrong owner often affects all disks, and a rename would turn files that a `chown` restores into a loss beyond parity. |
| Change to another directory while running | Not built. An upload could have half a file in each. |
| Reopen once, write to a new generation of subdirectories, and read all generations | Chosen. A read on such a disk costs one `stat` for each generation that it searches, and on any other disk nothing. |

With mode 0 on half the subdirectories of a node during a move, each of its four disks went offline once, and healed.

## A chain that 0.2.0 has already switched

The upgrade replaces a chain that is still being copied: 4,000 of 4,000 objects survived the loss of its middle node. It cannot replace one that has switched.
With the target of one disk down across the upgrade, and then the middle node emptied, `recover` reported 7 of 68 objects lost.

The emptied disk should have copied its payloads again. Its source still had them, but 0.2.0 had let a sibling take over the directory without saving the state of the seal, so the source counted as unusable.
Such a source now counts as released: the copy gets the payloads, and stays blank. Three runs then lost 0 of 66, 75 and 84 objects.

The set still has two blank disks at 3+1, so it answers 503 until `recover` has run. Both disks depended on that machine before the upgrade, and no other has their protocol state.
