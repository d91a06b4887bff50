# ordering-6: a write that is cancelled at a proxy, and whose close is lost, replaces a later one

**Found by** an independent model that tested the order of writes, as a lead: [ordering-3](ordering-3.md) at the proxy's listener.

**Symptom.** A client sent a PUT to the proxy, closed within milliseconds, and wrote the key through a node. Half of its closes were lost. With the proxy descheduled for 4 ms, 263 and 296 of 600 acknowledged PUTs were replaced.
With the nodes descheduled instead, 176 were.

**Cause.** The proxy probed the client of a small write only after 100 ms without a sign of it, and reported a shorter time as silence, of which a node tolerates 500 ms. The node's own probe ends at the proxy.

**Fix of the first case.** The proxy probes before each write if the client has another IP address than the proxy's end of the connection. Between equal addresses no close is lost.

**Tests.** `TestRemoteClientIsProbedBeforeEachWrite` fails without the fix. `3_cancel_at_paused_proxy.py` held in 3 of 3 runs.

**Cost.** One round trip to such a client for each small write. On loopback it was within the noise of a loaded machine.

**What remains.** The second case: the client answers the probe, and then closes before the node's reservation. `6_cancel_through_proxy_at_paused_node.py` is an expected failure, with 168 and 193 of 600.
It takes a remote client that cancels within 500 ms, and a lost close. 
**Failed try.** The proxy added 500 ms to the silence of such a client, which removes the node's tolerance. The script then held, with 0 of 600. But one client that overwrote one key in a loop got 503 for 120 of 177 PUTs, because the
silence is only an upper bound, in ticks of 10 ms.
A fix needs the node's probe to be relayed to the client by the proxy's process, and so a reply channel beside HTTP/1.1. That was not built.
