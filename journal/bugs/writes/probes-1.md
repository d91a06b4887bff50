# probes-1: a distant proxy reset its own writes

The fix of [ordering-6](ordering-6.md) caused it, and no release had it.

**Found by** an independent model that tried to break that fix.

**Symptom.** With a round trip of 250 ms between proxy and nodes, a remote client got 503 for about a third of its overwrites of 20 kB.

**Cause.** The proxy limits the retransmission of a write's end. Its answer to a relayed probe was still unacknowledged when that limit ran out, and passed for the end.

**Fix.** The probe proves that the node has the whole request, so it lifts the limit.

**Test.** `TestSlowAnswerToAProbeDoesNotResetTheWrite` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One system call for each relayed probe.

## probes-2

The same fix sent its token to a transparent HAProxy, which keeps the proxy's address and port, and answered 502. Without TLS, a node now declines the relay for a request with `X-Forwarded-For`.
`TestForwardedRequestWithoutTLSGetsNoRelayedProbe` fails without that, and the script held in 3 of 3 runs.

**Without that header** (probes-2b), 4 of 12 PUTs still got 502. Every load balancer must edit `Connection`, so the proxy now sends a value of its own, and says so in a second header. If that value does not arrive,
the node sends no token. It also ignores the offset header then, which by reading had the same mistake. A client that signs its own `Connection` header keeps the old comparison of addresses.
`TestTransparentLoadBalancerIsNotTakenForTheProxy` fails without the fix, and the script held in 3 of 3 runs. It costs two headers on each forwarded write.

## probes-3

**Symptom.** When 200 remote clients saturated a link of 20 Mbit/s between proxy and nodes, 1% to 10% of their PUTs got 503. On 0.3.1 that script held in two runs, but with clients that start together every 2 s, 106 and 221 of about 2,000 were reset (probes-3b).

**Cause.** The timers of [consistency-1](consistency-1.md) and [rewrites-1](rewrites-1.md) cannot tell a last byte that waits in a growing queue from a lost one.

**Fix.** A node that relays its probe needs no timer: if the key was written since the connection's previous response, it asks the client after its reservation. It now reports that the relay applied, and the proxy then sends
uploads above 12 KiB to that endpoint without the timers. Copies, POSTs and requests from a load balancer keep them. If that report is outdated, the node still sees the delay between its last two reads ([rewrites-5](rewrites-5.md)).

**Tests.** `TestUploadIsRetransmittedOnlyIfItsNodeCanProbeTheClient` fails without the fix. In three runs with bursts no PUT was reset. The nodes refused 9 to 14 of 2,100, whose last byte was late while another client wrote the key, as the manual says.

**What remains** (probes-3c, an expected failure). A client with the proxy's own address gets no relayed probe, and 5 to 21 of 2,100 such PUTs were reset. Relaying for it was not built: in the most common set-up,
a contended upload would then get 503 whenever the proxy pauses for 2 s.
