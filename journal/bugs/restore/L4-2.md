# L4-2: writes under a tentative table are lost when it yields

**Found by** an independent model that tested the latest commits: it saw a cluster serve under a tentative table after an interrupted `recover`, and suspected the loss. The fix of [L4](L4.md) caused it.

**Symptom.** In a simulation, one node missed the switch of a move and kept running, and the others of its set were restored from a backup. A `recover --without` of the new nodes was interrupted,
and the set then regained its quorum and acknowledged writes. When the new nodes returned, all nodes adopted their table, and the bucket of those writes did not exist.

**Cause.** Only the command or a cold start ends the tentative state, and the restored nodes inherited the last cold start from the running one. A tentative table yields even to nodes that were given up.

**Fix.** No node acknowledges a write under a tentative table, and none passes its cold start on. The set with hash 0 therefore records one as soon as it has a quorum, which confirms the branch.
The proposer first exchanges tables with all nodes, so the branch still yields to any that answers.

**Wrong guess.** The first test lost nothing: the running node's late handoff passed the small objects on. It now stops that node, which the set tolerates.

**Tests.** `TestWritesAfterAnInterruptedRecoverySurviveTheReturnOfAbsentNodes` fails without the fix, and so does `TestNoWriteIsAcknowledgedUnderATentativeTable`, in which another set acknowledged 38 writes. Neither was run on real processes.

**Cost and limits.** After a command that is interrupted within its branch, all sets refuse writes until it is repeated or the set with hash 0 has a quorum. An uninterrupted one delays writes for its two rounds of exchanges.
That branch then supersedes a node with a later table that does not answer at that moment, as a restart of the cluster already did.
