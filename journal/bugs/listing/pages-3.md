# pages-3: on four nodes, a sudden rise of the latency sent every page to a walk

**Found by** an independent model that tested listing pages. It was a gap in [A5](A5.md).

**Symptom.** When a node's calls suddenly took 1 s longer, nearly all of 500 concurrent pages left the cache, about 164 got 503, and the slowest took 21 s.

**Cause.** With at most four connected peers, all suspect, the meter recorded a round trip near zero, so that a node of a wide cluster asks other peers. A small cluster has none, and its barriers ended after 500 ms.

**Fix.** That rule first applied only if the cluster had unconnected nodes; see pages-3b below.

**Test.** `TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip` fails without the fix. The script held in 3 of 3 runs: all pages came from the cache within 1.5 s.

**Cost** (by reading). A node that is cut off from all of its few peers delays its hedges and fallbacks, as in a larger cluster.

## pages-3b

**Symptom.** The bug remained for a node with at most four connected peers and an unconnected one. With a second gateway stopped, 114 of 500 pages got 503 (one run).

**Cause.** The meter assumed that the unconnected nodes would answer.

**Fix.** It asks them. If all of its few connected peers are suspect, the first reply of any other node ends the probe, and a refused connection is no reply. That replaces the special case for a small cluster, and the simulated network now follows the same rule.

**Test.** The case "other node stopped" of the test above expects the silence, where the old rule gave 0. `TestFewSuspectPeersDoNotRaiseTheRoundTrip` now has a running node without a connection, which it had only assumed. Both scripts held in 3 of 3 runs.
A later check saw that case fail under the old rule, and gave both tests more than 8 other nodes. The new cases fail if the probe pings all of them, only the first 8, or waits for half of the replies.

**Cost** (by reading). Such a node opens up to 8 connections. With fewer than three connected peers there is still no measurement, because a slow peer would be its own reference.
