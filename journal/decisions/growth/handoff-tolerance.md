# A handoff that keeps the fault tolerance

## The problem

In 0.2.0 one node could hold up more than `P` disks of a child set, in two ways. Both were reproduced on local clusters.

- **A chain.** The planner could make a node the source of one disk of a child and the target of another. At 3+1, replacing that machine in the handoff left two blank disks, and `recover` then deleted objects.
- **Siblings.** The child that stays in a directory waited for the release of every sibling. From 16 to 17 nodes, the new node is the target of each disk index in some sibling, so its failure stopped all 16 disks of the largest child. That child also holds the placement tables, so no command worked.

[growth.md](growth.md) had recorded the second as a price of the design, without counting how many indexes it affects.

## Why 179,000 schedules passed

- Random schedules let any request fail while a fault lasts, and check service only after all faults have ended. A handoff that stops the cluster until a node returns passes that.
- Their clusters began with exactly one set's nodes, and one in nine schedules had a move at all. A chain needs an old node that receives a disk, and then its wipe within the milliseconds of a handoff.

`TestFailureAtEachStepOfAMove` holds a move at each step, fails each node in four ways, and requires service during the failure. On 0.2.0, 22 of a sample of 140 cases failed.

## Chains

| option | result |
| --- | --- |
| Run a plan in stages, so that no stage has a chain | Not built. It needs intermediate sets, a second switch, and a spare drive to break a cycle. |
| Reorder the child's drives | Chosen. |

The balancer chooses a child's drives, and nothing depends on which of them gets which disk index. So a drive of the parent keeps its index, and another drive of the same node takes that node's index.
A node then only gives or only receives, and it affects the larger of its disk counts before and after. The loads are the same, and a chain of two copies between nodes becomes one.

A plan of 0.2.0 may still be copying at the upgrade. The coordinator replaces each of its unaligned children by a new set before the switch.

## Siblings

| option | result |
| --- | --- |
| Take over after a timeout, and give up the absent siblings | Loses the last writes of a sibling whose new machines all lose power. |
| A physical snapshot of the directory | Needs a link for every shard file during the pause. |
| Take over at once, and keep the siblings' part unchanged | Chosen. |

The siblings' records were already hidden. Four things still changed them or their context, and each has a broken variant in the simulation:
the purge of tombstones, the clean-up of orphaned prepares, the expiry of orphan marks, and the export of the live floor. The takeover now saves the protocol state, and the other three skip or wait.

Two things are exported live on purpose. Orphan marks only grow meanwhile, and the new ones concern other keys. Bucket fences and copies of bucket records are written to several sets at once, so a later one looks like a partial write in the sibling.

The cost: while an added node is down, the children that stayed keep their foreign keys, and scan instead of answering from range digests.

## What else the enumeration found

After both fixes, 18 of the 140 cases still failed, all with a paused node. A round that had one answer of "set is moving" could still reach its quorum with the paused disk, so it waited for that disk's
timeout of 10 s. The moving disk served a millisecond later. Scans did the same, which showed only once the test sent all kinds of requests at the same instant.

- Failing the round at the first such answer is wrong: a disk whose source is down gives that answer for hours.
- Failing once the other nodes are suspect misses a hung drive.
- Chosen: once the replies and the moving disks add up to a quorum, the round waits for twice its time so far plus 500 ms, and is then repeated.
  That was wrong for a slow disk, and [the review](../../reviews/review-handoffs.md) replaced it by a probe of the moving disks.

All 1,540 cases pass, in 18 minutes of CPU time.

## Power loss on real machines

8 VMs at 6+2 gained and lost 2 more, 18 changes in all, while `verify` ran for 330 s on 936690c. Power was cut 14 times on all machines, 9 times on both added ones and 9 times on one, and single nodes were paused 8 times.
The faults came at random times. 98,541 operations had no violation, and every key was readable at the end.

## Sources that outlive their release

The parent used to be deleted once every disk of its children served, even a blank one. It now waits until they are healed. I first planned a second path by which a healing disk reads payloads from its source,
which would have raced with the rebuild for the same files. The ordinary copy does the job: an emptied child runs it again, and skips only the step that marks it complete.

A child has no peer with a cursor in its source's change log, so a source that was restored just before its seal counted as intact (I12). With more than `P` of them, listings were stale.
The copy's own cursor is now that evidence. The change time of the identity file could not be used, because an upgrade or a `chown` changes it on every disk at once.
