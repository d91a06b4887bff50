# relays-4: behind a load balancer, a known client's write with a short timeout replaces a later one

**Found by** an independent model that tried to break the fix of [syncs-11](syncs-11.md). It is narrowed, and still open.

**Symptom.** With 50% packet loss and a timeout of 1.05 s, 25 of 326 timed-out PUTs replaced an acknowledged one.

**Cause.** `x-amz-date` has whole seconds. The node took the latest signing time that fit, and tolerated another 500 ms. A short timeout was then unprotected, however long the delay was.

**Fix.** If even by that latest time the request took 500 ms to arrive, it gets no tolerance: any write that began after that time overtakes it. Time in the node does not count toward that test, so overload refuses nothing more.

**Failed tries.** The first version decided when the header arrived, and still lost 13 of 352. The probable reason is that the header is often on time, and only the body is late.
The second counted from the earliest time that fits. It lost 1 of 797, but refused a client's overwrite of its own key ([delays-1](delays-1.md)).

**Tests.** `TestDelayedRequestIsOvertakenOnlyByWritesAfterItsSigning`. The script now uses the short timeout by default. It lost 2 of 321 in three runs, which end at their first loss, so it stays an expected failure.
The script `relays/4b`, whose PUTs arrive at least 3 s late, must hold; under the second try it lost 1 of 629, which was not traced.
With a timeout of 2 s the first script lost 0 of 598 in three runs.

**Cost,** by reading. For a client that could already get 503 because its dates look late, that applies to writes of its key in 500 ms more.

**Why no server can prevent the rest.** Take a request that arrives 1.4 s after its date, and another write of its key at 1.1 s.

| run | the request | required outcome |
| --- | --- | --- |
| A | It was signed at 0.0 s, and timed out at 1.05 s. Its close is lost. | It must not apply. |
| B | It was signed at 0.99 s, and its client waits. | It must apply, because it has waited for under 500 ms. |

The node receives the same bytes at the same times, as in [L6](L6.md). It knows a client's clock only to a second, so this covers delays of up to 1.5 to 2.5 s.
