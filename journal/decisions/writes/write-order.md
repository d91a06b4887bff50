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

## Copies onto themselves while a disk is down

**Problem.** In 0.2.0 a copy waited until the key's earlier writes were decided, which took every disk. A restart turns a disk's reservations into one bound for all keys, so with one
disk down every copy got 503 once 5 of 8 nodes had restarted, and so did the copy of any key with a failed write.

The absent disk may hold a failed write W. The copy must end up above W (I10), but must not undo it if a reader returns W first. Copy and reader each reach only a quorum,
and either may stop halfway, so they need consensus.

| option | verdict |
| --- | --- |
| Sync each reservation | Ends the case of restarts, at a second sync for each DELETE, and leaves that of a failed write. |
| Let the copy retire the absent disk | Little code, but a client's request would cost that disk a full comparison. It also fails while other nodes reach the disk, or while the disk catches up. |
| Refuse W's write-back for good | If the copy then fails, a key with W on two of four disks is unreadable. |
| Let readers ignore a version on at most P disks | With three versions in three replies, a reader cannot tell an acknowledged one from a skipped one. |
| Give W a new counter and keep its write id | The reproposal would have no shards of its own, and a catch-up that spreads a third version drops W's. |
| Use the set's commit cutoff as the promise | Every record that a catch-up copies below it would be suspect, and one copy would fail slow writes of other keys. |
| **A promise for each key, and a reproposal by the reader** | Kept. Ordinary writes send no further message. |

Wrong guesses:

- **That a promise in memory is enough,** since a restart voids the copy's prepare. A disk that already has the commit is unaffected, and catch-ups then spread W to a quorum. The promise is a tombstone, which needed no new code in catch-up, moves or the purge.
- **That a disk should refuse to store W.** The purge then never converges. It stores W and refuses to confirm it.
- **That "has a higher version" still accepts a write-back.** The higher one may have skipped W, and after a purge nothing says so.
- **That an absent key needs no confirmation.** A purge can pass a skipped DELETE and stop below the copy's delayed commit.
- **That a reproposal should take a counter above the newest promise.** 16 concurrent GETs then excluded each other's reproposals, and all got 503 in one of 8 runs. They now compete for one counter, and 150 runs passed.

One disk down and 32 copies at once, on a `dev` cluster, one run each:

| before the copies | 0.2.0 | now |
| --- | --- | --- |
| 5 of 8 nodes restart in turn | all 503, in 6.4 s | all 200, in 0.1 s |
| all nodes are killed and restarted | all 503, in 9.3 s | all 200, in 0.1 s |
| all nodes restart, and then the disk fails | all 503, in 6.3 s | all 200, in 0.2 s |
| a client closes a PUT of each key | 17 times 503, in 6.3 s | all 200, in 2.3 s |

3,600 schedules of `scripts/simulate.sh` passed, and 600 of `TestRewriteSeeds`, with 53 attempted reproposals. So did 1,500 denser ones, with 181, in a build whose copies do not wait for pending writes.

A copy whose commit a reproposal has refused answers 503: it may have taken effect, so it cannot start over. A reproposal links shard files, but must encode
a large object again if it has fewer than `k + P` reachable shards, and the reader waits for that.

## Faults that the simulation found

- The table was reset when a batch was sealed, so a request in the batch that ended a catch-up used it too early.
- A proposal above its key but below the set's highest counter was cut off by a purge between its phases. Allowing a lag of 500 ms of counter time was wrong, because
  counters jump. Now every counter that a disk had a quarter of a purge interval ago conflicts.

## Reads

With 32 writers and 32 readers of one 1 KiB key on 8 nodes, 0.1.0 failed 28 of 2,092 GETs. With the recent payloads of contended keys in memory, none of 4,723 failed.
The same single runs had 12,898 and 4,155 PUTs, on a machine whose load varied too much to attribute that.
