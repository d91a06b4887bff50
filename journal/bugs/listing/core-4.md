# core-4: after a short stall, a wrong clock again refuses fresh tokens

**Found by** an independent model that tested the core. It is a gap in the fix of [suspects-13](suspects-13.md).

**Symptom.** A gateway was 20 minutes ahead, and its links stalled for 0.4 s when it got its first token. It answered 400 "expired" for 2.6 s.

**Cause.** A sample of the set's clocks that timed out was stored like one that had confirmed the node's clock.

**Fix.** Only a successful sample is stored, and a measurement goes on after its request has stopped waiting. After a failure the next set is asked.
Without a sample since its clock was last set, a node answers 503 for a token that seems expired, and gives proxies no report.

**Not covered.** Such a node still issues and accepts tokens by its own clock.

**Test.** `TestUnconfirmedClockExpiresNoToken` fails without the fix. The script held in 3 of 3 runs.

**Cost.** While no set has answered, each use of a token waits for up to 1 s.
