# delays-1: a client's overwrite of its own PUT got 503 behind a load balancer

**Found by** an independent model that tried to break the fix of [relays-4](relays-4.md). No release had it.

**Symptom.** 1,500 tasks of the JavaScript SDK each wrote their own key twice, without any fault. Over a quarter of the second PUTs failed for good. A slow upload of boto3 did the same.

**Cause.** That fix counted a delayed request's silence from the start of the second in its date. The client's previous write often began later in that second, and so seemed to follow the request.

**Fix.** The request is overtaken only by a write that began after the latest time at which it can have been signed. That keeps 500 ms of what the first fix had gained for relays-4.

**Test.** `TestDelayedRequestIsOvertakenOnlyByWritesAfterItsSigning` replaces the first fix's test, with other expected values. Both scripts held in 3 of 3 runs.
