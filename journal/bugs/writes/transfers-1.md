# transfers-1: behind HAProxy, a small PUT of boto3 that timed out replaces a later one

**Found by** an independent model that tested transfers with real clients.

**Symptom.** With 50% packet loss and a timeout of 4 s, 6 of 159 failed PUTs replaced an acknowledged one.

**Cause.** The protection of [syncs-11](syncs-11.md) needed a `Content-Length` of up to 256 KiB. Over TLS, boto3 sends none. The earlier scripts used `http.client`, which does.

**Fix.** The size comes from `x-amz-decoded-content-length`, if the request has it.

**Tests.** `TestDelayedChunkedWriteOfAKnownClientDoesNotReplaceALaterOne` fails without the fix. The script held in 3 of 3 runs, with 0 of 461.

**Cost.** The needless refusals of syncs-11 now apply to these clients too.

**What remains** is [L6](L6.md) for a chunked body of unknown size.
