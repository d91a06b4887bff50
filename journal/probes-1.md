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
`TestForwardedRequestWithoutTLSGetsNoRelayedProbe` fails without that, and the script held in 3 of 3 runs. A transparent load balancer without TLS and without that header still has the bug, by reading.

## probes-3 (open)

When 200 remote clients saturated a link of 20 Mbit/s between proxy and nodes, 1% to 10% of their PUTs got 503, against none in one run of 0.3.0. The probable cause is the timer of [rewrites-5](rewrites-5.md),
which resets a connection whose last byte waits in a long queue. No fix was tried; the script is an expected failure.
