# Space for repairs and migrations

**Problem.** A rebuilt shard needed the same free space as a client's. On four full 192 MiB drives, neither a replaced disk nor one damaged shard ever healed.
A drive of 0.1.0 without a free byte failed at the first write of its migration, the identity.

## Repairs

| option | result |
| --- | --- |
| no limit for repairs | By reading: a write that one full disk refuses succeeds on the others, and returns as a repair. That disk would lose its whole reserve. |
| repairs leave a quarter of the reserve | Both cases healed. After a migration without a free byte, 3 to 7 MB were free, and a few missing shards were still refused. |
| **that, or half of the space that was free at the open** | Those healed too. |

The replacement of a damaged shard frees what it takes, so it had no limit until the [review](../../reviews/review-journal.md). Clients also leave the estimated size of the missing shards, or uploads that fail on the full peers could fill a replaced disk.

## Migration

0.1.0 gave up its ballast when space ran low, so the ballast alone is not enough. Its recycled write-ahead logs and the tables of failed flushes remain, and Pebble removes them only after a flush that needs their space.
A read-only open tells which files those are. The flush runs before the new ballast or a compaction can take the space.

## Damage to each kind of file

`TestDamageOfEachKindOfFile` enumerates 14 kinds of file, five kinds of damage, four fill levels, and running, stopped and killed nodes. `TestSameDamageOnAllDisks` repeats the damage on every disk, because a peer hides one disk's silent loss.
The first found four more faults:

- Without a free byte, a lost index could not be replaced. It now takes a ballast file.
- The check for a bad sector rewrites the identity, so without a free byte the disk stayed offline.
- A deleted shard file could not be rebuilt once something else had taken a few KiB of its space.
- A damaged copy of the identity was repaired without a log line.
