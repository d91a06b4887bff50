# Healing, purge and clean-up

## Problem

Every disk must end up with every record, at microseconds for each healthy write and nearly nothing when idle. The purge and the
orphan clean-up need a proof that all disks are synced. Alternatives were rejected by reasoning, not built.

## Decisions

**One coordinator tails N logs.** If each disk pulled from each other one, a write would be read N² times, not N. A change that all
disks have logged costs N map operations and no I/O.

**Logs select keys; current records decide.** Writing back the logged record saves a round, but replays a record that a catch-up has
since removed below the floor. A lookup and the common merge function avoid that, and the full comparison shares the code.

**One guarded call for every step.** Fence, checkpoint, floor, abort and retirement are one method that fails if the disk has restarted or
knows a newer boot of any position. This replaces the model's separate rechecks, and also stops a purge when a retired disk starts to rejoin.

**Orphans use the purge's barrier.** The model remembers every write id that was ever committed. Asking only who holds the record now
is wrong: it may have been overwritten on its one disk while a reader's write-back is in flight. After a sync, "no disk holds it" means
that it was never committed or is superseded everywhere, and no set of committed ids is needed.

**Fences expire into a bound on write ids.** Forgetting a fence would let a paused gateway prepare and commit on one disk after the other
shards are gone. With the bound, a wrong clock can refuse writes but cannot lose one.

**Readiness needs evidence of absence, not a lease.** With a lease, the death of a coordinator would make its whole group unready. A disk
asks for a sync after a start, a gap in its own timer, a partition or a failed heartbeat.

**Checkpoints skip their own log entries.** A checkpoint changes the disk's state, which advances its log, which would ask for the next checkpoint.

## Wrong guesses

- Four failed rebuilds were taken to mean lost shards. The simulation showed that unreachable peers cause the same, so a disk was healthy
  too early and the next replacement lost data. Only missing or corrupt shards count now.
- A failed rebuild was compared with the disk's own record. On 16 machines, disks that had not yet received a delete reported the object as
  lost. A quorum read decides now.
- Reads of payloads that already awaited their rebuild counted as damage: 1,948 false warnings in the same run.
- A heartbeat lost before a node returned got its disk retired again (simulation).
- The sync for readiness read the log heads without registering the boots first, so a delayed commit could follow it (simulation).

## Measurements

All on a heavily oversubscribed machine (load average 100 to 220 on 32 cores), tmpfs, one run each, so they are upper bounds.

| case | result |
| --- | --- |
| idle, 16 nodes with 8 disks each, 10 s | 0.9% of a core for each node, no syncs |
| about 310,000 PUTs on that cluster | no record repaired, no payload rebuilt |
| 16 nodes with one disk each on 8 shared cores, 80,000 objects: one disk emptied, no load | votes after 3.9 s, ready after 41 s |
| the same under 2 listers and 400 writes a second | votes after 2.5 s, ready after 27 s |
| the same load, a node killed for 3 s (three nodes in turn) | votes after 0.4 to 0.7 s, ready after 1.6 to 2.8 s |

That 100 s wave had no error or violation and three purges, but a write p99 of 1.2 s and a slowest page of 3.3 s. The run cannot
separate the rebuild from the machine's other load. The rebuild ran at about 3,300 objects a second, below its limit of 8,192, so the
limit did not act. Next: measure on a quiet machine, then read `k` payloads in batches in place of N single reads for each object.
