# transfers-5: `100 Continue` passes for the probe of a client

**Found by** an independent model that tested clients and connectors.

**Symptom.** A PUT with `Expect: 100-continue` arrived together with its body after packet loss. Its node was cut off for 2 s, and its close was lost. It replaced a later write in 7 to 17 of 24 cases, on 0.3.0 and 0.3.1.

**Cause.** A connection took any data that it had sent since its last read for the start of the response, after which it sends no probe. net/http had buffered the body, so no read followed `100 Continue`.
The acknowledgement of that, which preceded the other write, then counted as the probe's. The proxy had the same fault toward its clients.

**Fix.** The first read of such a body tells the connection that the response has not begun. Since [transfers-2](transfers-2.md), an acknowledgement also counts only if its data is newer than the other write.

**Tests.** `TestProbeDoesNotCountAnEarlierAcknowledgement` in `internal/proxy/forward` failed without the fix, for a node and for a proxy. The finder's script held in 3 of 3 runs.

**Cost.** Such a request takes the round trip of a probe whenever one without `Expect` would.
