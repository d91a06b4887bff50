# access-13: a proxy does not continue a download whose URL has expired

**Found by** an independent model's test of 0.4.0.

**Symptom.** After its node was killed, a download ended with 15 of 96 MiB.

**Cause.** The proxy repeated the client's request, whose signature had expired.

**Fix.** The node gives a proxy a continuation: an HMAC over the start time, the version, the request's signature and the proxy's credential. With it, any node checks the signature as of that time, for 24 hours, and serves only that version. The proxy does not pass it to its client.

**Test.** `TestRepeatedDownloadCarriesTheContinuationThatItsClientDoesNotSee` fails without it. `TestContinuationExtendsOnlyItsOwnDownload` checks its bounds. The finder's script held in 3 of 3 runs.

**Cost.** Two HMACs for each proxied download. Whoever has a valid key can act as a proxy, and so read again for 24 hours the version that a URL has given them. A download still cannot move to another node after its key was rotated.

**Rejected.** Signing the repetition with the proxy's own key works only if that key may read the object. Stating the limit would weaken the promise. The first version caused [gateways-1 and gateways-4](gateways-1.md).
