# Failed writes, restored disks and lasting decisions

## Problem

A model's review reproduced seven faults in 0.1.0, all within parity or after a documented command. They had three causes: absence of a shard was
taken for evidence (I11), a disk that had lost state counted in full (I12), and one node's links or clock made lasting decisions (I13).
The options below were compared by counterexample. Each kept rule has a scripted test, and most have a broken variant that the test catches.

## Shards of a failed write

Only an absent disk has the record of a failed overwrite, and has dropped its shard of the old version. If the others let the new shards go,
neither version can be read when it returns. They may give up only if more than `P` disks *never had* a shard, and a replaced disk cannot say that.
Now only a disk that has finished rebuilding its prepares since its last start is a witness.

The prototype added an error code to the disk's reads. Asking for the disks' states before, and confirming their boots afterwards, does the same and leaves the read path alone.

**Wrong guess: a disk can simply stay unready while a write is undecided.** A node that restarts while `P` disks are down has usually missed some
prepare, and would stay unready until they return.

| option | outcome |
| --- | --- |
| Abort the write on a quorum, without the absent disks | An absent disk may return during the abort with the record, after shards were dropped. Rejected: a new way to lose data, for the sake of a status code. |
| Let a returning disk drop any marked write | At 3+1 with one other disk wiped, the new version has 3 shards and the old one 2. Rejected. |
| **Tell a restart from a copy by the ctime of the identity file** | Chosen, for readiness only. A rolled-back snapshot passes, but it still is no witness, and it rebuilds the shard when it can. |

## Old copies

Orphan marks expired after a day, and a restored record of an aborted write then won. Raising the floor whenever marks exist is not enough: on an idle
set the write's counter is above every stored version. The abort now stores a floor target at the reservation ceiling, and a disk forgets marks only once its floor is there.

A copy that returns while an abort has reached only unreachable disks makes the write win. The disks that aborted it refused it for good, and a restart of
the whole set then dropped it. They now accept the write-back, and a catch-up keeps an aborted record that more than `P` sources hold.

Treating every detected copy as blank would stop a 3+1 set with one disk down and one restored, which it serves safely. A catch-up instead needs `P + 1` sources
that are no copies. Only cursors from the disk's last voting boot or later count as evidence: a peer that was absent while five disks were replaced in turn would otherwise accuse all five.

## Removing disks

Running `disk replace` through the retirement's boot numbers is safe, but three commands that refuse each other would have superseded three disks and stopped the set
for a moment. A disk now reports itself unhealthy first and counts the others afterwards. That needs no sync, since a crash also ends the command. With a staggered second
attempt, 2 of 3 simultaneous commands were accepted at 6+2 in each of 15 rounds on a `dev` cluster.

A retirement needs Q nodes that each timed the absence themselves. The bad links then blocked purges, because the preferred coordinator no longer removed the disks that
it missed; a node that reaches more now takes over. A retirement also syncs the members first, so a retired disk is a known non-holder. It can count toward a
catch-up's quorum without any of its records being trusted.

## Clocks

The bound on write ids is now the id of an expired mark, not a reading of a clock, so even a jump of all clocks cannot put it into the future. Uploads start and expire
by the median of Q clocks: a gateway that is a week behind was as harmful as an expiring node that is a week ahead.
