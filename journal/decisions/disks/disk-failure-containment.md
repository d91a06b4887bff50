# Containing a disk's failure

**Problem.** One failed disk must not stop its node or acknowledge a lost write. Pebble v2.1.7's source shows that
it is built to end the process: `applyInternal` calls `Logger.Fatalf` and reports success if that returns,
`rotateWAL` panics with its mutex released, and failed flushes and compactions are retried without a delay.

| option | verdict |
| --- | --- |
| panic in `Fatalf` and recover | Fails for WAL rotation and background goroutines. |
| block the failing operation forever | Leaks the database's memory and its lock, so the disk cannot reopen. |
| pass errors through for tables only | A failing flush stalls the committer, which holds the lock that `Close` needs. |
| record the first error, then discard every write and report success | Chosen (`guardedFS`). The directory stays as a crash would leave it, and the committer checks the guard after each sync. |

`TestEveryIOFailureIsContained` fails each I/O operation in turn, once and permanently, through open, WAL rotation,
flush, compaction and shard files, and checks every acknowledged write after a reopen and after a power loss.

## An emptied or swapped directory

Open files outlive their directory, so writes keep succeeding. A token file would not reveal a copy restored from
the same boot. The inode of the open lock file cannot be reused, so it is compared every 400 ms, and before each
change of a directory entry: Pebble would otherwise create and delete tables in another disk's directory.

## Silent truncation

A truncated last WAL leaves a prefix of history. That equals a restore from an old copy, which catch-up handles. A
damaged end of the MANIFEST is taken for a torn write too, but can drop a table from the *middle* of history. Each open
therefore checks that the last 8 MiB of the change log have no gap, and otherwise rejoins as if blank.
`TestDamagedIndexNeverHasGaps` flips and truncates every index file, and `TestPowerLossKeepsAcknowledgedWrites`
checks that a real torn write is never taken for corruption.

A discarded index takes its inline shards with it. It is renamed, not deleted, until the disk is healed, because it
may be the last copy. Salvaging its readable payloads automatically is not implemented.

## A full file system

The first version had only a reserve and a ballast file. Reading it again showed three holes:

- A compaction could take the last bytes and fail the WAL, again after every reopen. Now its next output file is refused
  when little space is left, and the retry waits 10 s.
- A full disk takes no payloads, so nothing flushed the deletions that would free space. Now it forces a compaction.
- Disks that share a file system each saw all of its free space for 400 ms. Now each shard file write checks first.

On a 400 MiB tmpfs with four disks: PUTs were refused with 86 MiB free. Another program then filled it to zero; the
ballast files freed 16 MiB, and listings, GETs and 490 deletes succeeded. Within 3 s of that program's file being
removed, 178 MiB were free and PUTs succeeded.

## Later changes

real-drives.md replaces the last two sections: a truncated log is no longer taken for an old copy.
