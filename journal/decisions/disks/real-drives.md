# The faults of real drives

**Problem.** Version 0.1.0 was tested with injected errors on an in-memory file system. On real ones it lost data or stopped in seven ways, all
reproduced: a lost write-ahead log, an unmounted drive, no inodes, a reserve taken by another program, a hang, no file descriptors, and damage under the page cache.

## Lost state

Pebble takes a missing or truncated log for the end of history. A separate file with the last sequence number would cost a second sync for each batch,
so the disk got its own log (write-journal.md), which proves its own extent:

| loss | evidence |
| --- | --- |
| the first needed segment | the checkpoint in the index names it |
| a later segment | the previous one ends with a link |
| truncation | files are written in full at their creation, and the header has the size |
| damage in the middle | only one entry is ever in flight, so an intact later entry proves that the damaged one was synced |
| damage in the last entry | none, so an idle disk appends an empty entry within 0.8 s |

Three faults of the first version were found by long runs of the simulation, by reading or by a crash at every operation, and none by the random schedules of the ordinary test run:

- An open synced only the last segment. A link that a killed process had not synced was lost at the next power loss (4 of 3,000 schedules showed this or the next fault).
- A damaged old entry made a cursor valid for one limit and invalid for another, so a healing session restarted forever. Reading that code showed a worse one: a commit
  could refer to key bytes from before the checkpoint, which no replay verifies.
- The migration took a second segment with a header for a whole journal. The same test showed that Pebble makes its marker and its `MANIFEST` durable with one sync of the directory, in either order.

## An unmounted drive

| where to remember the mount | verdict |
| --- | --- |
| the file system's id, anywhere | A new drive has a new id, and must heal without a command. |
| on the set's other disks | A replacement machine with other mount points would need a command, and the disk must wait for peers before it writes a byte. |
| the cache directory | Anyone may delete it. Kept only as the fallback. |
| **the mount point's path, in a state directory of the node** | Chosen. |

Only an empty directory is refused. One with an identity under a missing mount is an old copy, which the peers recognize.

## No space

| try | result on 24 to 64 MiB of tmpfs and ext4 |
| --- | --- |
| release the ballast when free space is low (0.1.0) | By reading: a program that is still writing takes it too. Now it is released only when a write fails. |
| delete a ballast file to make room | Useless for an unprivileged node after the superuser has filled ext4's reserved blocks. Ballast files are now empty with preallocated blocks, and are renamed to the file that needs them. |
| any file may take any ballast file | One flush of three tiny tables took all of it, and the collector could never run. Each kind of file now leaves a share for those that matter more. |
| the same, with reserved blocks | The collector's freed files vanished into the superuser's reserve. It now writes into a file that it has emptied. |
| 5 MiB of ballast | 53,197 of 60,000 deletes of empty objects failed for good: tombstones took the ballast, and no compaction had room. A restarted disk could not even register its boot. |
| 1.5 times the tables in addition, and a pause of deletes | 2 of 6 runs stuck, because the purge's deletion markers went on taking the room. |
| **twice the tables, and a pause of the purge too** | 15 of 15 runs passed. |

A flush waits for space, and a compaction is abandoned. The journal's files are recycled, so deletes need no new blocks until the next flush.

## A hang

Every file system call of a disk increments one of two counters, and a watchdog switches between them. That needs no clock reading and no goroutine for each call, and a paused process counts no checks.
A blocked thread cannot be cancelled, so a disk runs at most 64 tasks, and queued requests are answered when it goes offline. The sync of a shard file is exempt: on a healthy, busy drive it has no bound.

With one of a node's two drives frozen under boto3 PUTs, none of 1,056 failed, the node had 42 threads and 64 MiB, and after 26 s exactly that disk was offline. The node stopped and started again while the drive was frozen.
