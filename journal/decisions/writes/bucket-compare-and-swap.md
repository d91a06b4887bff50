# Bucket records

## Problem

An acknowledged PUT must never end up in a deleted bucket, and a repeated CreateBucket must never hide objects. The
register is last-writer-wins, so two creations would leave two bucket ids, one of them with unreachable objects.
Reading the bucket for every request would double the calls of a small GET. The options below were compared by
counterexample, not by timing; bucket changes are rare.

## Compare-and-swap

| option | outcome |
| --- | --- |
| Paxos acceptors in the disk | Fewest round trips, but promises would need their own catch-up, healing and purge rules. |
| Disk Paxos with one key for each node | Needs no clean-up. But a failed write with a version from a fast clock can surface later and replace the same node's newer block. |
| **Disk Paxos with one key for each ballot** | Chosen. A key has one writer, which stops at its first error. Everything is an ordinary record, so healing covers it. |

An uncontended swap is three writes, two scans and a read, then one tombstone. It takes effect when its decision
record is written, so a reader needs one scan and never runs a ballot.

**Wrong guess: old slots can be deleted once a newer one is decided.** A quorum scan is not a snapshot. Disks that
answer early hold slot s and not s + 1; one that answers late holds the tombstone of s and missed s + 1. The merge
shows neither, the bucket looks absent, and a creation replaces it. Checking the neighbouring slots with extra reads
fails too, because a paused proposer can write an old decision again after its tombstone. So decisions are kept:
one record of about 100 bytes for a creation, two for a deletion. They sort newest first, so a read takes the first.

Ballots are deleted, and have the same hazard. A proposer therefore reads the decision after its last scan: if a
deletion hid a ballot from it, the decision was written before that, and the read finds it.

## Caching without a timeout

A lease would make safety depend on clocks and make DeleteBucket wait for it. Instead a deletion writes a fence for
the bucket's generation to every set, and checks emptiness afterwards. Disks refuse fenced commits and report the
fence with every reply, so a gateway learns that its cache is stale from the request that it was making anyway.

A request that finds a deletion in progress waits 2 s and then aborts it with the next generation, so a crashed
deleter blocks nothing. A commit that was fenced on only some disks returns an error: a retry under a new version
could overwrite a later write. The cost is that DeleteBucket writes to every set, and that fences stay.
