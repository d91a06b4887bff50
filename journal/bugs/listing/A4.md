# A4: five paused neighbors looked like a slow network

**Found by** an independent model that reviewed the hedging policy. Bypassing a paused node took 400 ms instead of 120.

**Cause.** The round trip was measured to the next 8 nodes, which often share a host or a rack.

**Fix.** Each probe takes 8 evenly spaced peers, from a random offset.

**Test.** `TestPausedNeighborsDelayNoHedge`, with 4 to 8 of 16 peers paused. Its case of five was an expected failure before. No script shows this bug.

**Cost.** The round trip now describes all connected peers, so the nodes of a single slow group no longer raise their hedge delays for it. If most peers pause, the hedges still wait for suspicion.
