# access-11: one key makes a node refuse every other key's DeleteObjects

**Found by** an independent model's test of 0.4.0.

**Symptom.** 8 of 8 batch deletes got 503 on an idle node, although the reserve of memory was free.

**Cause.** A key's batches were a second flow, which held nothing and was therefore preferred. Its first waiter never fitted, and nothing could pass it.

**Fix.** A request that fits in the reserve passes a blocked one. Its memory is counted apart, so it cannot starve that one. A quarter of the reserve is only for requests of up to 4 MiB, and a key has one flow in the pool of documents.

**Test.** `TestSmallRequestPassesTheBlockedRequestsOfOtherKeys` fails without it. `TestRequestsThatPassDoNotStarveALargeOne` guards the old property. The finder's script held in 3 of 3 runs.

**Cost.** Larger requests have three quarters of the former reserve. Enough keys with slow small documents can still fill it.

**Wrong guess.** The part for small requests was first added to the reserve. `TestLongRequestsOfOneKeyDoNotExcludeOtherKeys` showed that this broke the bound on memory.
