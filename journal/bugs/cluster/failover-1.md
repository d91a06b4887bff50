# A lost rack could take all owners of a block, or all servers of a feed

**Found** by an independent model's test of 0.4.0, three times: failover-1 with silent nodes, blocks-2 with killed ones, and blocks-5 for the change feed after a growth.

**How it showed.** Within parity, one block in 220 got 503 on every node. Proxied pages in it took 5 to 10 s, and `ls` stalled for 41 to 81 s and was not exact. Without a feed server, no watch opened.

**Cause.** A role had a fixed number of candidates, which need not share a set, so that all of them could be down.

**Fix.** A role extends to nodes that respond. See [the decision](../../decisions/cluster/failover.md).

**Test:** `TestRolesOutlastTheirUsualCandidates`.
