# The order of abandoned writes

**Problem.** A gateway chose the version at commit. After a pause it gave an old request the highest one, and replaced what its client had written since.
A copy onto itself was a read and a blind write, and undid a concurrent PUT with no fault at all.

## Reservations

| option | verdict |
| --- | --- |
| a synced index entry for each reservation | not built: a second sync for each DELETE, and catch-up, moves and clean-up would all have to carry the entries |
| one counter for the whole disk | not built: concurrent writes of different keys would conflict, and pay a third round |
| **a table in memory under a synced ceiling** | kept: catch-up copies one number, and forgetting is always safe |

32 nodes with 8 disks on 16 cores of a shared machine, tmpfs, the PUT and DELETE phases of `bench scenario small-objects --objects 50000`, alternately:

| commit | PUT/s | DELETE/s |
| --- | --- | --- |
| 36e0268, before | 10,426, 10,368, 10,745 | 10,965, 10,639, 10,481 |
| 453aaf1, with I10 | 9,906, 9,939, 9,489 | 10,177, 10,243, 9,597 |

That is 7% of the PUT rate and 6% of the DELETE rate. The table's cache misses are about 3% of a node's CPU. The cost to the wave was not separated from the
change of relay routes in the same commit (write-relay.md). A contended key pays a third round.

## Silence

Refusing every write that was silent for 500 ms would turn overload into errors. A silent write does harm only if a later write of its key exists, so the disks
report the age of the latest one. Any `P + 1` of them suffice, so a restarted or lagging disk refuses nothing. That also lets copies and completions keep the same 500 ms.

An overtaken write could be acknowledged whenever the disks' ages show a later commit. Rejected: a wrong monotonic clock would then lose an acknowledged write.
It is acknowledged only if a read finds a version above everything that its first round saw, which needs no clock.

## Copies onto themselves

The first plan was a conditional write that backs off while the key has other reservations. It starves on a contended key, repeats large copies, and loses data if
any reservation is ever lost. Committing directly above the source is safe by the order alone. Reservations only keep a failed write from replacing the copy later.

Wrong guess: that "source counter plus one" is enough. Two writes could share a counter, and the second would lie between the source and the copy. Counters now contain the gateway's index.

## Faults that the simulation found

- The table was reset when a batch was sealed, so a request in the batch that ended a catch-up used it too early.
- A proposal above its key but below the set's highest counter was cut off by a purge between its phases. Allowing a lag of 500 ms of counter time was wrong, because
  counters jump. Now every counter that a disk had a quarter of a purge interval ago conflicts.

## Reads

With 32 writers and 32 readers of one 1 KiB key on 8 nodes, 0.1.0 failed 28 of 2,092 GETs. With the recent payloads of contended keys in memory, none of 4,723 failed.
The same single runs had 12,898 and 4,155 PUTs, on a machine whose load varied too much to attribute that.
