# The alert for an unavailable set missed a partition

**Found** by an independent model's test of 0.4.0.

**How it showed.** With the nodes of a set cut off from each other, `status` said `unavailable`, and `ShardwalkSetUnavailable` was not even pending after 100 s.

**Cause.** The rule added up the voting disks, and an isolated disk still votes for whoever reaches it.

**Fix.** The gauge `shardwalk_node_disk_reaches_quorum`, and the alert also fires if no disk of a set has it.

**Wrong guess:** that the phase `no-quorum` covers every isolated disk. One that is being rebuilt stays `healing`, and silenced the alert (restores-3, by a tester of this fix). The gauge now has its own flag; `TestDiskThatIsBeingRebuiltReportsThatItIsCutOff` shows that.

**Rejected:** a set without a healthy disk, since one whose disks are all healing serves; and not counting isolated disks as voting, since they do in a partial partition.

**Test:** "one node of a set is cut off, and then all are" in `packaging/alerts_test.yml`.
