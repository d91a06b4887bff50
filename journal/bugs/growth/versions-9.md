# versions-9: a partial partition stopped a set's lifecycle scans

**Found by** an independent model's test of 0.4.0. The set's first node reached only the second one, and no due object expired.

**Cause.** Each node left the set's tasks to any earlier node that it reached, although the first had no quorum. The expiry of uploads and the repair of bucket copies used the same rule.

**Fix.** A node asks the earlier disks, and leaves the tasks only to one whose node reports a quorum.

**Rejected.** Giving the tasks to healing's coordinator. Right after a start there is none, and on busy nodes many take over for a moment, each of which would begin a scan.

**Wrong guess.** That reachable nodes make a quorum. A second model showed the same stop with one offline disk and one cut link (backlogs-2). A node now also subtracts the disks that its coordinator reports as not voting.

**Tests.** `TestTasksPassOverANodeWithoutAQuorum` and `TestTasksPassOverANodeWithoutAQuorumOfVotingDisks` fail without the fix.

**Cost.** One call for each set and check. While an earlier disk is offline on a running node, two nodes scan the set.
