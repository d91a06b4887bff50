# A9: requests that waited for a slow switch failed (the wait remains)

**Found by** the growth benchmark. On saturated nodes a switch stalled requests for 4 to 13 s, and one write failed.

**Cause.** One timeout of 10 s served both a slow handoff and one whose nodes are down. Reads of shard files gave up after 32 polls, and the lookup of any access key
but the root key after a read of 5 s.

**Fix.** All three go on for up to 40 s while every switched set has a quorum of disks whose source and target nodes respond. One request of a node still polls a set for the others.

**Tests.** `TestRequestsOutlastASlowHandoff` holds the releases for 25 s. Without the fix, its PUTs, GET, batch delete and listings all got 503.
`TestHandoffWithoutAQuorumOfNodesDoesNotExtendTheWait` keeps the 10 s for nodes that are down. The benchmark was not run again.

**Cost.** A handoff that is blocked by drives on responsive nodes now refuses requests after 40 s instead of 10 s.

**Left.** The wait itself: `TestKnownBugSwitchStallsRequestsOnSlowNodes`. All disks of a set seal at one table version, and a quorum cannot mix a parent with its child,
so only another protocol would remove it. That was not tried.
