# gateways-2: three faults of a proxy at its connection limit (also gateways-3 and gateways-5)

**Found by** an independent model that tried to break the fixes of the access bugs.

**Symptom.** Unsigned uploads that sent 40 KB kept their connections for 20 s, so a signed GET waited 39 s (gateways-2). Slow uploads of keys that the proxy lacks were closed while idle connections stayed (gateways-3). Four stalled requests blocked the metrics (gateways-5).

**Cause.** The first fix of [access-3](access-3.md) allowed any progressing body 10 s, while the node discarded it before its 403. It closed all stalled requests at once. It limited the metrics to four requests, including their writes.

**Fix.** The proxy sends an unverified large upload with `Expect: 100-continue`, so a node refuses it before any progress. Stalled requests are closed one at a time, and after idle connections unless those without an owner are the most. Concurrent scrapes share one collection.

**Test.** `TestRefusedUploadGainsNothingFromItsProgress`, `TestIdleConnectionIsEvictedBeforeASlowUploadOfAnUnknownKey` and `TestStalledScrapesDoNotBlockTheMetrics` fail without it. The three scripts held in 3 of 3 runs; the GET waited 3.4 to 3.9 s.

A second tester found that the added header replaced a client's own `Expect: 100-Continue`, whose signature then failed (rechecks-4). It is now added only if absent, which `TestForwarderKeepsTheSpellingOfExpect` shows.

It also found that connections which had only got 404 counted as unauthenticated, so an upload was closed before them (rechecks-7). The statuses that follow a signature check now count too.

**Cost.** One more round trip for an upload above 64 KiB whose key the proxy lacks. A load balancer behind the proxy that sends its own 100 Continue hides the early refusal.
