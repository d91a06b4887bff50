# L5: a proxy that pauses twice delays a write unnoticed

Also L6.

**Found by** an earlier review of the limits, by reading.

**Symptom.** The proxy pauses after it has checked its client, and again after it has passed the request's last byte to the kernel. The node is paused too.
The write then arrives late and whole, and can replace a later one. In a test of that sequence, the node measured 302 ms of silence after a delay of 2 s.

**Cause.** A socket keeps only the arrival time of its latest data.

**Fix.** The proxy sends `X-Shardwalk-Silence-Offset`: its client's silence at the time at which the connection last received data. The node knows when it sent that data,
so it bounds the silence without any arrival time. The header names the proxy's address, and is ignored on another connection.

**Tests.** `TestPausedNodeSeesADelayOfTheLastByte` in `internal/proxy/forward` fails without the fix. `TestIdleProxyConnectionIsNoDelay` checks that idle time refuses nothing.

**Second fix.** The header is not sent for a body above 12 KiB, or from a system other than Linux, and does not apply across NAT. But the delay stays hidden only while the node does not read.
So for such a request the silence now includes any 500 ms or more in which the node could not have seen it arrive: a pause of its process, which a timer detects, a late first read, or a gap between two reads.
The case `streamed body` of the first test was an expected failure before; `TestPauseBeforeAReadCountsAsUnobservedTime` covers the timer. No script has shown L5 on real processes.
It costs a 503 for a streamed overwrite that reaches a paused node after another write of its key during the same pause.

Of L6, the probe of [connectors-14](connectors-14.md) removes the case of a partition and a short timeout.

Packet loss between a client and the example load balancers still lost 16 of 16 keys, because a probe ends at the load balancer. The close follows such a request within a delayed acknowledgement. So a forwarded
write whose key was written after its `x-amz-date` now waits 300 ms for it. The date only decides about that wait, so a slow clock refuses nothing. With it, 3 of 3 runs behind each lost no key
(`TestForwardedWriteWaitsForItsCloseOnlyAfterALaterWrite`).

A delay whose close never arrives cannot be detected: the node receives the same bytes at the same time on an open
connection as from a waiting client whose clock is behind, or who uses a presigned URL. See [L6](L6.md).

**Cost.** One header on each small forwarded write. Behind a load balancer, a client whose clock is behind waits 300 ms for an overwrite of a recently written key.
