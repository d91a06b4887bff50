# A disk that missed a restore deleted restored objects

**Found by** an independent model, on four nodes at 3+1 in network namespaces, before the command was released.

**How it showed.** The backup was copied from idle, running nodes. Then 10 keys were overwritten, 10 deleted and 10 added. Three nodes were restored while the fourth was down, and the cluster served the backup.
The fourth node returned with its own disks and was refused. The command had advised "run this command again", and that let it in. The 10 deleted keys then answered 404, and the 20 written ones 503, since each had one shard.
The simulation showed three more shapes: a later copy, block snapshots, and a node with later boot numbers, which kept the set from becoming ready.

**Cause.** A disk from after the backup was recognized only by the cold start that follows a stop of all nodes. No cold start follows a backup of running nodes, or a snapshot.
The survey compares the cursors of the disks that answer, but nothing recorded which disks those were.

| option | verdict |
| --- | --- |
| Refuse the node until it is emptied | After a move of the disks, the absent one is current, and may have the third shard of an object that was written while another disk was down. A false alarm would lose it. |
| Compare the cursors when the disk returns | The restored disks have had new boots by then, so a later cursor only makes them look like older copies. |
| Retire the absent disks | A retirement is a boot number, and a later disk can have a higher one. |
| **Count the restore as a recovery** | Chosen. A catch-up already gives up a disk that has missed one: it rejoins as if blank and keeps its shards. |

**Fix.** Every online disk of a restored set stores the next recovery version, in a step of its own. Only the adoption marks it as finished, so an interruption gives up no surveyed disk.
A disk that has missed an earlier one gets no new version; otherwise a repeated `--assume-copies` would accept it. Giving up its records is safe, because an acknowledged write is on `Q` disks and at most `P` are missing.

It costs an absent disk one comparison of all records, and its vote until `Q` others have one: if another disk is destroyed first, the set needs `recover`, which loses nothing. After a restore, `recover` with an older backup needs `--use-given-up-disks`, since the sync marks have the version.

**Tests.** `TestDiskThatMissedARestoreAddsNoLaterRecord` failed in all four shapes before the fix, and has two broken variants. `TestMovedDiskThatMissedARestoreKeepsItsShards` and `TestRecoveryUsesTheShardsOfADiskThatMissedARestore` cover the false alarm.

## A revoked key worked for 5 s after the command

Copies that are not recognized serve before the command, so the nodes cache their keys. In all 8 restores of an earlier release's backup onto new machines, a node accepted the revoked key after "The cluster is restored."
The cache now holds only under the key epoch with which it was read. `TestRestoreDisablesCachedAccessKeysBeforeItReturns` fails without that.
