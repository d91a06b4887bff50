# rewrites-2: behind the nginx example, an upload that outlasts its signature gets 403

**Found by** an independent model that tried to break the fixes of the write order. The fix of [interfaces-1](../writes/interfaces-1.md) caused it; no release had it.

**Symptom.** A steady PUT that took longer than `s3.max_clock_skew`, or than its presigned URL was valid, got 403 after its last byte.

**Cause.** nginx buffers the body, so the node checked the signature at the end of the upload. S3 checks it at the start.

**Fix.** nginx already reports the duration in `X-Shardwalk-Request-Time`. If the request comes from an address in the new setting `s3.trusted_load_balancers`, the node checks the signature's time as of that long ago,
for at most 24 hours. The key must still be valid on arrival.

**Other options.** Trusting the header from every peer would let anybody use an expired URL. A ticket from nginx's preflight needs no setting, but the holder of a URL could fetch one from a node, and use it after the expiry.
Without the buffering, a silent loss returns.

**Tests.** `TestSignatureIsCheckedAtTheRequestTimeOfATrustedLoadBalancer` fails without the fix, and checks that other peers gain nothing. The script now passes the setting, and held in 3 of 3 runs.

**Cost.** One setting. Any program at a listed address can use a signature for up to 24 hours after its expiry.

**What remains.** Without the setting, such an upload still gets 403; the script shows that with `--untrusted`.
