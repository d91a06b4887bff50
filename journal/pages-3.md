# pages-3: on four nodes, a sudden rise of the latency sent every page to a walk

**Found by** an independent model that tested listing pages. It was a gap in [A5](A5.md).

**Symptom.** When a node's calls suddenly took 1 s longer, nearly all of 500 concurrent pages left the cache, about 164 got 503, and the slowest took 21 s.

**Cause.** With at most four connected peers, all suspect, the meter recorded a round trip near zero, so that a node of a wide cluster asks other peers. A small cluster has none, and its barriers ended after 500 ms.

**Fix.** That rule applies only if the cluster has unconnected nodes.

**Test.** `TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip` fails without the fix. The script held in 3 of 3 runs: all pages came from the cache within 1.5 s. No independent tester has checked the fix, and the simulated network does not set `CountPeers`.

**Cost** (by reading). A node that is cut off from all of its few peers delays its hedges and fallbacks, as in a larger cluster.

**Open: pages-3b.** The bug remains for a node with at most four connected peers and an unconnected one. With a second gateway stopped, 114 of 500 pages got 503 (one run). That script is expected to fail. By reading, fewer than three connected peers have the same effect. There was no time to try a fix.
