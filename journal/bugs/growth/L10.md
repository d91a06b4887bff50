# L10: one lost machine stops a handoff chain that 0.2.0 has switched (open)

Found by an independent model that checked the [promises of moves](../../reviews/promises-moves-and-repair.md#a-chain-that-020-has-already-switched).

**Symptom.** A machine both hands disk 1 of a set on and receives disk 0. It is lost while the target of disk 1 is down. At 3 + 1 the set answers 503 until `recover` has run.

**Cause.** The planner of 0.2.0 allowed such chains. A switch is never undone (I15), so an upgrade cannot replace it.

**Why it cannot be fixed.** While that target is down, the machine has the only copy of disk 1. The set serves only if disk 0 votes, and its acknowledged writes are then on that machine too. Two designs were considered, and neither was built:

- Disk 0 waits until disk 1 is copied. The set then has two serving disks, and answers 503 because one node is down, which is more common. It also does nothing where 0.2.0 has already let disk 0 serve.
- The two blank disks catch up from the two survivors. That is `recover` without an operator: nothing shows whether the drives are destroyed or only unmounted, and objects with three data shards that were written since the switch are lost.

**Test.** `TestKnownBugOneLostDriveStopsAHandoffChainOfRelease020`.
