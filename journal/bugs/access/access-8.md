# access-8: behind a trusted nginx, an expired presigned GET reads later content

**Found by** an independent model's test of 0.4.0.

**Symptom.** A GET that sent its body slowly read content that was written 75 s after its URL had expired.

**Cause.** The time for which the load balancer had held a request extended the signature of every operation.

**Fix.** `getTrustedRequestTime` is zero except for PutObject and UploadPart.

**Test.** `TestRequestTimeExtendsOnlyTheSignatureOfAnUpload` checks every row of the routing table, and fails without it. The finder's script held in 3 of 3 runs.

**Cost.** A document, such as that of a completion, must reach the node before its signature expires.
