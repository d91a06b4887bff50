# growth-10: a move deletes objects whose shards were unreadable for a while

Also discards-8 and leads-6, which have the same fix.

**Found by** three independent models, which tested growth, the discards of disks, and leads from reading the code.

**Symptom.** Four nodes at 3+1 grew to eight, and `cluster wait` exited 0. Acknowledged objects then answered 503 for good.

| bug | fault | objects lost |
| --- | --- | --- |
| growth-10 | shard files on two old drives had mode 000 for 45 s | 37 to 46 of 100 |
| discards-8 | the old directories vanished for 1 s at the switch | 8 to 16 |
| leads-6 | 8 bytes changed in each shard file on two new drives | 41 of 100 |

**Cause.** A handoff ended once each new disk was healthy. That phase verifies no shard, and tolerates objects that cannot be rebuilt.
A finished copy never asked its source again.

**Fix.** The end of a handoff needs positive evidence (`heal/handoff.go`):

- Each unretired disk of a child has verified the checksums of its index and payloads in its current boot.
- Each object whose shard it lacks is readable without the parent, is replaced, or has no shard on the sources that could help.
  An unreachable source, an index entry whose file is absent, and a blank source all count as possible holders. A blank source stops
  counting once an operator has confirmed a recovery of the set.
- A rebuild reads disk `i` of the parent where disk `i` of the child fails. A shard's checksum names its write and index, so any state of the parent is safe to read.

**Rejected.**

- Failed reads as an obstacle to the switch: the faults of the other two bugs come later.
- Blocking on every lost object: a move would never end after a recovery beyond parity.
- Verifying through the node's own RPC handlers, as a scrub does. I tried it for its smaller code, and
  `TestSourceSuppliesAnEmptiedChildUntilItIsHealed`, which drops those calls, never finished its move.

**Tests.** `TestMoveKeepsSourcesWhoseShardsAreUnreadable`, `TestMoveRepairsDamagedCopiesFromTheirSources`,
`TestBlankSourcesBlockAHandoffWithAnUnreadableObject` and `TestLostObjectBlocksAHandoffUntilItIsDeleted` fail without the fix.
The three scripts each held in 3 of 3 runs.

**Cost.** Each disk of a new set is read once at the scrub's rate, and again after a restart, so the handoff of large disks lasts
as long as a scrub. The set serves meanwhile. An object that is really lost holds up a move until it is deleted. No stored format changes.
