# Deferred backlogs

## Problem

After a power loss of all nodes during or after an import, one set of 48 machines had no quorum for 113 s, to copy 305 records
([limits-1](../../bugs/growth/limits-1.md)). A disk voted only once it had read every peer's log from its sync cursor, or compared all
records. The cursors are as old as the coordinator is behind. The aim is service within 10 s at any record count.

## Options

The figure is the time to the first listing in `limits-1_restart_during_import.py`: 16 nodes of 12+4 on 8 cores, killed after 98 s of an
import, with 0.5 to 0.8 million records on each disk. The machine's other cores were oversubscribed. One run each, unless counted.

| option | first listing | verdict |
| --- | --- | --- |
| 0.4.0 | 19.1 s | |
| only [a coordinator that keeps up](../overload/coordinator-lag.md) | 23.6 s | No gain. I had expected most of it from this. Each of 16 disks still reads some seconds of 15 logs. |
| a comparison proportional to the differences | not built | An import leaves differences in most pages, and each start computes the digests from the whole index. |
| an intact disk votes without copying (an independent model's prototype) | 1.5 to 3.2 s, by its author | Unsafe: see below. |
| that, with stored heads as evidence of a rollback (its review's proposal) | not built | It leaves a window. In the review's own test, no heartbeat falls between the snapshot and the power loss. |
| **an intact disk copies from stored heads** | 3.5 to 4.6 s in 6 runs | Chosen. |

## Why the prototype was unsafe

A disk cannot tell a power loss from a rollback to a snapshot that its peers have no cursor beyond. In 0.4.0 that was harmless beside a reachable
disk with the later writes, because every catch-up copied them. The prototype skipped that copy exactly when the cursors were old, and so no evidence.
With two of four disks rolled back, a read returned an overwritten value while a current disk voted.

## The rule

The position from which a disk copies is stored **on that disk**, so a rollback rolls it back too. No detection is needed.

1. While a disk votes and has a backlog, the coordinator has it store its peers' heads. That needs no session and waits for no other disk.
2. A catch-up may skip from its sync cursors to those heads, and copies everything after them from every source.
3. It keeps its sync cursors.

## Why that is safe

Let the disk's state be that of time *s*: the power loss, or a snapshot. Its heads were read before *s*. After the catch-up it has its state at *s*, and
all that its sources have logged since. It lacks only writes that it already lacked at *s*, when it voted.

- **No lost state.** Every write that it acknowledged is still on it. Each acknowledged write keeps its `Q` holders, which is all that reads, listings,
  change feeds, barriers and the catch-ups of other disks use. It is a disk behind a partition, with a new boot number.
- **An undetected rollback within parity.** It can lack a write that it stored after *s*, if every source had logged that before the heads. It is
  `healing`, so it counts as lost, and any quorum has `Q - 2P = N - 3P` > 0 holders. The coordinator's sync from its cursors restores the write.
- **Beyond parity.** The guarantee needs "no reachable disk that has seen their later state". What a reachable disk has logged after *s* is copied. If it has stored a
  head of the disk from after *s*, the disk drops its own heads, and catches up as in 0.4.0.
- **The remaining difference from 0.4.0** needs more than `P` rolled-back disks and lost sync marks, a write that was at least a heartbeat slower to reach them than
  each holder that remains, snapshots within that delay, and a power loss before any later head or cursor was stored. No disk has then seen their later state.

I checked each decision that might take "voting" for "caught up":

| decision | what it relies on | change |
| --- | --- | --- |
| purge, orphan clean-up | a sync of all members from their oldest cursors | none |
| retirement | the same sync, and `Q` healthy disks | none |
| `disk replace`, a scrub's discard, `--safe-to-stop`, `MAY LOSE` | healthy disks | none |
| the discard of a faulted index | `Q` voters | It skips disks with a deferred backlog. |
| a move's switch and finish | healthy disks, or full ones that vote | None. A full one may lack records, as after a partition, but its copy has all that it has. A copy inherits no heads. |
| `recover`, `restore` | the union of the survivors; copies and their stamps | No deferral in a recovery, or by a copy. |
| the exclusion of diverged disks, a recovery's fence | voters' boots, floors and fences | None: every catch-up still adopts those. |
| an aborted write "may have been read" | a voter holds it | None: a deferring disk still decides those keys. |
| change feeds, barriers | any `Q` current boots | none |

## Details that were not obvious

- **A stored head is only soft evidence.** It prevents a deferral, and makes no older copy. It can name an evicted boot or a replaced directory, and a false
  verdict there would cost a set its quorum instead of some seconds.
- **The coordinator spreads no head of a disk that has not chosen its boot.** That would overwrite the evidence before the disk has looked at it.
- **Small backlogs are still copied,** and a disk beside a serving set defers only what the coordinator must read anyway. Otherwise each restart of one node would send the coordinator back.
- **A power loss within the last step of a purge** left some disks below the highest floor. They scanned their index, and with over 200,000 recent writes compared all records.
  The scan looks for records that the purge did not see, which an intact disk in whose position no other has voted cannot have. It now skips it.
- **Heads were first stored after every 8 log entries.** That changed the journals of quiet sets for no use, and moved a write in `TestDamagedLastWriteOnAllDisksNeedsARecovery` to the end
  of a segment, in 3 of 10 runs. `recover` then gives that disk up instead of only the write. That weakness of the journal remains.

## Checks

- Five broken variants, each caught by a scripted test in `deferral_test.go`.
- Random schedules in the scaled build, which defers every backlog that it may: 4,880 of seven families, with over 13,000 deferrals and no failure.
- The review's `deferral_1` and `deferral_2` held in 3 runs each.
- Killed under the overload of limits-2, 16 nodes on 3 cores served after 5.5 s and were ready after 7.7 s (one run).
- Not done here: the 48 machines, and power loss on real drives. The scripts kill processes, and the simulation drops unsynced data.

## Cost

RPC version 7. The disk state has the new field `PeerHeads`, which earlier releases ignore. A busy disk writes up to two more entries of its state a second.
After a deferral, the set serves at once but stays `healing` until the coordinator has copied the backlog.
