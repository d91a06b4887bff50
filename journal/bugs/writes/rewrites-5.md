# rewrites-5: a proxy that is cut off and paused after congestion delivers an abandoned write

Also ordering-4. The case without a pause is row 5 of [rewrites-1](rewrites-1.md).

**Found by** an independent model that tried to break the fixes of the write order.

**Symptom.** Congestion had raised the retransmission timeout of the proxy's connections to about 3 s. The proxy then lost its links and was paused. Its kernel delivered the writes after
their clients had timed out and written their keys again: 5 to 20 of 24 acknowledged PUTs were replaced. Small writes across NAT did the same, for 4 and 8 of 24.

**Cause.** The node counts a proxied write's silence from its last read but one, which presumes that only the last byte can be late. But the proxy probed its client once the other bytes had *left*,
not once they had arrived. When they were all retransmitted together, the node saw no gap. Only timers bounded that delay: the kernel's always allows one retransmission, and the proxy's does not run during a pause.

**Fix.** The proxy probes its client, and sends the last byte, only once the node's kernel has acknowledged all other bytes. The client was therefore open after the node's last read but one, by causality and not by a timer.
This is done below TLS, where that byte is one byte of the stream. A small write to which the offset header does not apply does the same if its connection's timeout is above 300 ms.
A node that has waited 500 ms for the last byte also drops the tolerance of 500 ms, because the client may have given up directly after the probe. No message changes.

**Other options.**
- A confirmation by the proxy's process after the node's reservation needs a reply channel beside HTTP/1.1, and does not pass a load balancer. Not built.
- A time at the end of the stream needs the chunked encoding, which changes a signed header.
- Avoiding connections with a high timeout still relies on timers, and costs a handshake for each write on a slow link.
- The timers could not be deleted: a load balancer that buffers the body hides the gap from the node.

**What went wrong on the way.** The first version waited for delayed acknowledgements: on loopback with an MTU of 1,500, the median of 13 kB PUTs to a mock node was 45 ms. The node now acknowledges at once while it waits for
a proxy's data, and the median was 0.6 ms. The first script for NAT held without the fix, because small writes during the congestion had reset the affected connections.

**Tests.** `TestClientIsProbedAfterTheNodeHasAllButTheLastByte`, `TestSmallWriteWaitsForItsAcknowledgementIfTheTimeoutIsRaised` and `TestLateLastByteOfAProxyLeavesNoTolerance` fail without their parts of the fix.
Both scripts held in 3 of 3 runs. `TestEndOfAWriteIsNotRetransmittedForLong` now starts its packet loss with the probe, because earlier bytes of a streamed body are retransmitted without a limit.

**Cost.** One round trip to the node for each write above 12 KiB, and up to 40 ms if the peer is a load balancer or an older node. If a partition begins just before the end of such a write, its 503 takes about 6 s, as in the middle of a body.
In one run each with 14 kB bodies, the script of ordering-2 (a long queue) got 503 for 283 of 2,192 PUTs before and 5 of 2,487 after, and that of rewrites-7 (a lossy link) for 0 of 967 before and 3 of 929 after.

**What remains,** by reading. The gap is hidden by a load balancer that buffers, and by a node that is still working through earlier data when the last byte arrives. Both cases also need congestion, a pause, and a partition that begins between the acknowledgement and the last byte.

**rewrites-5b (open).** The script `rewrites/5b` runs the first case through the nginx example. It drops the last byte once, and a route's `rto_min` stands for the congestion.
The abandoned PUT replaced an acknowledged one in 2 of 2 runs, and not in one run without the pause. It is an expected failure. The second case was not run.
Two first versions of the script held, because they dropped an earlier byte: the proxy sends the last byte of every write to its socket alone.

**Failed try for rewrites-5b.** The node counted nginx's whole request time as the silence of a proxied write (the commit "presence: try the buffering time of a load balancer as silence"). The script then held in 2 of 2 runs.
But while another client wrote the key every 2.3 s, an upload of 3 s got 503 in 16 of 16 attempts, without any fault. With a write every 5 s, it did in 8 of 16. The unchanged code refused none of these 32. It was not kept.

nginx reports one duration, which is the same for a slow body and for a late last byte. The proxy cannot add the time of its probe, because its header has left by then. Only dropping the tolerance
of 500 ms would not help, by reading: the other write is seconds older than the request's arrival at the node.

**Fixed** later by [tickets](../../decisions/writes/tickets.md), which also replace the withheld last byte.
