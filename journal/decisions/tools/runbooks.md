# Runbooks that cannot revert a write

**Problem.** Two procedures of the manual ended in a plain `sync` towards the live bucket. Step 6 of the recovery reverted 11 of 19 intact objects and revived 20 of 20 deleted keys ([procedures-6](../../bugs/restore/procedures-6.md)). The return from a second site destroyed 51 of 51 unreplicated writes ([user-1](../../bugs/tools/user-1.md)). The opposite direction had the same fault, by reading: a running `sync --delete --every` carries a recovery's deletions into the only other copy, since one set of 24 is 4% of the keys and the limit is 10%.

The common cause is that `sync` makes two sides equal, and these procedures need to carry over one event. Nothing was timed: the options differ in what they can lose.

## Which keys a recovery puts back

| option | result |
| --- | --- |
| only absent keys (`--ignore-existing` alone) | Replaces nothing, but revives every key that was deleted since the backup. Kept as the last resort, for a loss that `recover` cannot list. |
| only the keys of the lost set | The same, for a 24th of the keys. |
| `sync` finds unreadable objects itself, and overwrites them | Needs no list, but reads 40 million objects, and in a versioned bucket the overwrite of a lost version fails. |
| the listed keys (`--keys-from` alone) | Replaces an object that a client has written again since the deletion. |
| **both flags, with `If-None-Match: *`** | Chosen. The condition covers a write between the listing and the copy. |

- The list is that of `--delete-lost`, not that of the first `--confirm`: a client can delete a lost key between the two, and the earlier list would revive it. The earlier one is the fallback if the deletion is interrupted.
- `recover` appends to the file itself. With `| tee`, a repeated command, which finds nothing lost, would empty the only list.
- Older versions are left out, because their keys may have been deleted on purpose.
- Copies on the server are off under `--ignore-existing`. Their 412 does not say whether the source's or the destination's condition failed, and MinIO ignores `If-None-Match` on a copy.

## What a return carries back

| option | result |
| --- | --- |
| save the first site, or version it, before the old command | Keeps the bytes, but the bucket still loses the writes. Kept as the advice if the listing was missed. |
| choose by modification times | A time is that of an upload's start, on two clusters' clocks, and a delete has none. |
| a three-way merge from the forward job's state | Needs no step at the failover, but the state may be lost, and it lives on a machine of the failed site. |
| **a manifest at the failover, `diff`, and `--keys-from`** | Chosen. It replays the second site's changes, which are later than all of the first's, so every key ends as if one store had taken all writes. |

## How a mirror learns of a loss

| option | result |
| --- | --- |
| a lower default of `--max-delete` | No share separates a lost set from a day's deletes, and a restore also replaces objects by older ones. |
| the lineage id of the block API | It changes at every restart of the cluster. |
| the pause of lifecycle expiry | Needs no state, but one operator's `lifecycle resume` would release every owner's job. |
| **a recovery id in the placement table, kept in each job's state** | Chosen. The job goes on copying new keys, and replaces and deletes again once it is given that id, so a flag that stays in a crontab does not cover the next loss. |

**Wrong guess:** that drawing the id in the recovery suffices. `--delete-lost` on a set that has its quorum, after bit rot or as the second command of the runbook, changed no table. It now draws one too, before it deletes.

**The mirror's loss** was then also shown on 0.4.0, as operators-3: the second-site job deleted the last copies of 40 objects.

**Cost.** One `report` call for each listing of a source bucket. After a recovery, a restore or a move of disks by `restore`, every job that reads the cluster fails until its owner accepts the id. The table and the block API each gain an optional field.

**Not covered.** A run without state, and a source that is a new bucket of the same name, whose state has another name.
