# Catch-up

## Problem

A disk may vote only after it has caught up (I5). The one-key protocol model takes boot numbers and retirement from an oracle and
copies its key atomically. The product has neither an oracle nor atomicity over millions of keys, and a restart must cost what
the disk missed. The options below were compared by counterexample; only the chosen ones were built and measured.

## Decisions

**Sources are identified by their random boot id, not their boot number.** After a whole-set restart every disk chooses a number
while it serves as a source for the others. If a new number counted as a restart, the catch-ups would cancel each other. A disk
also keeps its number across attempts, for the same reason. It asks twice before it chooses: Q answers from different times could
each come from a disk that was restored just then.

**Retirement is an odd boot number.** The first plan was a separate vector of retirement marks. A disk that chose boot `b` while a
partial retirement marked `b` would then vote and be ignored by the purge. With even boots and odd retirements the two cannot tie,
the existing rule for superseded replies rejects the retired disk, and the state merges by maximum with no further field.

**The floor is fixed for an attempt and adopted last.** Dropping tombstones as the copy goes looked harmless. It is not: after a
purge whose last step reached one disk, all others could drop a tombstone during concurrent catch-ups without yet having the
floor, and a restored disk would revive the key. Own tombstones now stay until the floor is synced.

**A higher floor does not force a full scan.** A full scan reads Q copies of every key, an estimated 2 GB for a disk of 1.67 million
keys. Change logs alone are wrong, since they cannot remove a restored partial write. A cursor into the disk's own log fails if the
authority was restored too. Chosen: scan only the own index for versions between the two floors, add the logged keys at or below the
new floor, and look these keys up on the sources with the merge that the full scan uses. Removals are logged so that peers see them.

**A restored record of an aborted write is dropped, unless a voting source holds it.** The model copies it. Its shards are gone by
then, so it would hide an acknowledged object. One race remains: such a disk finishes its catch-up during the abort's fan-out. The
exception for voting sources keeps the record then, since it may have been read.

**All reachable sources are read, in lockstep.** That costs up to N/Q of the minimum. In return a source may fail without a new
attempt, and copies of a change arrive together and are stored once.

## Measurements

On a heavily oversubscribed machine (load average above 100 on 32 cores), a new `dev` cluster of 16 nodes with 8 disks each was ready
1.9 s after its start. [healing-coordinator.md](healing-coordinator.md) has the restart times. Not measured: 1.67 million keys a disk, and 16,000 writes a second.
