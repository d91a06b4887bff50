# access-1: the holder of a presigned URL can remove signed fields

**Found by** an independent model's test of 0.4.0.

**Symptom.** A URL for one version read the current one, and a URL with a checksum stored other content.

**Cause.** Several requests share one canonical form. Version 2 joins decoded text with ampersands and line feeds.

**Fix.** `sigv4/binding.go` rewrites such a request to the form that was signed, or refuses it. The [decision](../../decisions/cluster/signature-binding.md) lists all cases. The worst further one was in Version 4: the signature of a presigned URL was also valid in the `Authorization` header, where it lasted 15 minutes and its checksum was ignored. `Content-MD5` in a URL is now verified.

**Test.** `TestVersion2SignatureBindsTheServedRequest`, `TestVersion4SignatureBindsTheServedRequest` and `TestSignatureOfAPresignedURLIsNotValidInTheHeader` fail without it. The finder's script held in 3 of 3 runs.

**Cost.** About 1.2 µs for each request, with the other checks of this area: `BenchmarkRequestOverhead` took 10.9, 10.2 and 9.2 µs against 9.0, 9.9 and 7.7, on a busy machine. A Version 2 URL for ListParts with `max-parts` is refused.
