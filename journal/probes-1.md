# probes-1: a distant proxy reset its own writes

The fix of [ordering-6](ordering-6.md) caused it, and no release had it.

**Found by** an independent model that tried to break that fix.

**Symptom.** With a round trip of 250 ms between proxy and nodes, a remote client got 503 for about a third of its overwrites of 20 kB.

**Cause.** The proxy limits the retransmission of a write's end. Its answer to a relayed probe was still unacknowledged when that limit ran out, and passed for the end.

**Fix.** The probe proves that the node has the whole request, so it lifts the limit.

**Test.** `TestSlowAnswerToAProbeDoesNotResetTheWrite` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One system call for each relayed probe.
