# restores-4: `restore` advised to empty the side with the acknowledged writes

**Found by** a model that tested the fixes after 0.4.0. The fix of [procedures-9](procedures-9.md) had caused it.

**Symptom.** A node was frozen during a restore. The restored nodes rebooted without a quorum, and the command advised to empty them.

**Cause.** One voting disk counted as service. A disk still votes after it has lost its quorum, and a restarted one does not vote before it has one.

**Fix.** A node is named for emptying only if the other side has a voting quorum in each of its sets. Otherwise the command advises to empty nothing yet. The manual's table had an earlier row that matched the same message and advised a second restore, so its order has changed.

**Rejected.** A quorum in any set: a group that was added after the backup can keep its own.

**Test.** `TestAdviceEmptiesOnlyNodesWhoseSetsServeWithoutThem`. The script fails without the fix, and held in 3 of 3 runs.

**Cost.** If such an added group misses a restore, the operator must choose the side.
