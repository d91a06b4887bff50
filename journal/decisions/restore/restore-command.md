# A copy of a disk is an older copy, and only a command makes it current

**Problem.** A restore was a list of steps by hand: stop, empty, copy, empty the caches, start. No node knew that one was intended, so every mistake in the list was served as current, and each got a special case.
Seven bugs stayed open because of that: [manual-3](../../bugs/restore/manual-3.md), [leads-8](../../bugs/restore/leads-8.md), [operator-7](../../bugs/restore/operator-7.md), [runbooks-3d](../../bugs/restore/runbooks-3.md), [suspects-3](../../bugs/restore/suspects-3.md), [L1](../../bugs/restore/L1.md) and [suspects-19](../../bugs/restore/suspects-19.md). Their proofs of impossibility all assumed that no command exists.

## Recognizing a copy

| evidence | result |
| --- | --- |
| the change time of a file | Rejected earlier: `chown` alters it. It remains a hint that only the command reads (`MayBeCopy`), so it never costs availability. |
| the creation time of `manifest-tail`, in the protocol state | The prototype. A copy in place overwrites that file and keeps its time. |
| the creation time of Pebble's manifest marker | What 0.3.2 used. Pebble replaces the marker while it runs, which is suspects-19. |
| a file of our own, and a second one with its time | Two files cannot change atomically. A kill between them, at the upgrade, would be a false alarm. |
| **one file for each open, named after its own creation time** | Chosen. It is created, read and renamed, so it is never wrong about itself. Each open replaces it, so a copy in place has to create it again. |

A stamp that contradicts its name is not removed until the disk has caught up or is adopted. So the evidence needs no write, which a full drive could refuse, and no order between the index and the files.
The first draft had a flag in the protocol state, and then a flag file; the foreign stamp made both unnecessary.

`P + 1` intact disks suffice for the records, so at 12+4 up to 11 copies would have healed by themselves. But they may lack the shards of later writes, and healing erases the backup that the operator has just put there.
So more than `P` copies stop a catch-up, before it chooses a boot number: new numbers would hide which copies are from the same stop.

The first version let the other sets serve meanwhile. The script of manual-3 then showed 404s whenever the bucket's record happened to be in the set that was not restored. They were right, since the deletes were acknowledged, but an operator takes them for the backup.
So a node that has found no quorum of the set with hash 0 since its start, and knows of a set that awaits a restore, refuses every request.

## The command

| option | verdict |
| --- | --- |
| Offline, on each machine | It cannot compare the disks of a set, and 48 commands are 48 chances to miss one. |
| `recover --confirm` on every set | The prototype. It needs all disks online, gives a missing one up, and accepts a mix of two times. It stays as the way out of each refusal. |
| **Online: survey, decide a table, prepare, adopt** | Chosen. It changes no record. It only removes the evidence, and the ordinary catch-up does the rest. |

**Same stop.** Within a set, no peer may know a higher boot or a later cursor of a disk than the disk has. Between sets, the copied tables must have the same last cold start. A drive keeps the table that it was copied with, because its node may adopt another before the command runs.
If some sets are current, the others were either moved or partly restored. The sync marks decide, and without them the number of cold starts that the copies have missed. One case remains ambiguous, and [needs a flag](../../bugs/restore/restore-partial-as-move.md).

**Lost objects.** The command first reused the dry run of `recover`, which needs every disk of a set. An emptied node that had adopted a gateway's table failed that, in the script `backups/5`. The check now needs only a quorum.

**Access keys.** The first plan wrote a disabling record for each key to each disk, with a second path for clusters that serve already. Instead, the table has a key epoch, and a secret is valid only under the epoch of its issue.
That is atomic with the table, and a node can read the keys only under that table. No copy is adopted before every surveyed node with data has saved it.

**Separation from the original.** The design called for a new id in the TLS credentials. A replaced machine has only the two files, so it would need a credential that both sides accept; and an interrupted command would leave nodes that it can no longer call.
Every call but the exchange of tables already carries the history id, which the restore changes. So the table got a restore id, and the exchange refuses a table with another one, unless the node has no table or only copies. Only the command's own method passes, behind the dial-back of [leads-1](../../bugs/restore/leads-1.md).

**Gateways** now keep their table in the state directory, so after each restore they have a later one. Three rules were considered for whose table a copy may adopt:

| only from | verdict |
| --- | --- |
| a node whose table set has a quorum | One copy and one absent node at 3+1 would wait for each other. |
| a node with a working set | Two copies and two intact disks would never share a history id, so `recover` could not reach them. |
| **a node with data** | Chosen. A storage node that was not emptied still spreads its table, and the command then refuses and names it. |

The command gives gateways and emptied nodes the new table, and they restart in their process. That comes last and after a short delay: at first the restart could cut off the reply, which failed one of five runs of `runbooks/3`. The first version overwrote the table of all their subdirectories. A later move reuses the original's set ids, and would have found directories that had served other ranges; they now forget their handoffs, or stay refused.

## Older guards

| guard | |
| --- | --- |
| `SyncedStamp`, and `syncfs` at each start of a disk with its own file system | Deleted; see [histories-3](../../bugs/disks/histories-3.md). |
| the revocation file | Stays, for `--keep-access-keys` and for snapshots. |
| the dial-back, cold starts, sync marks, the refusal of two copies, `opened-TIME` | Stay. Their tests model snapshots, earlier releases and file systems without creation times. The simulation has no creation times by default for that reason. |

## Tests

`restore_command_test.go` in the simulation has a partial restore in 8 shapes, moved disks in 6, an interruption after each of 16 calls with and without a power loss, and a backup from each step of a move. Six broken variants must fail it.
`creation_stamps_linux_test.go` has the false alarms, on real file systems, and `TestBackupOfEachReleaseRestores` the fixture of every release. That test found that 0.1.0 stored no change time, so its restore left the keys enabled.
The script `backups/3` found that a node whose only drive was withheld counted as absent, and was then refused for its old restore id. The command now gives its table to every node that answers.
