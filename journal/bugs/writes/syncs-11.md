# syncs-11: behind a load balancer, a write that timed out under packet loss replaces a later one

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With 30% to 50% of the clients' packets lost, 1 to 4 of about 30 timed-out PUTs replaced an acknowledged one, behind both examples.

**Cause.** A node waited 1 s for the close of a request that may have been overtaken. Under continuing loss the close is lost again.

**Fix.** [L6](L6.md) argues that a node cannot tell a delayed request from a slow clock. That holds for one request, but a client sends many. A node now keeps the lowest lag of each forwarded client's
`x-amz-date` for 5 to 10 minutes, by access key and `X-Forwarded-For`. What a write of up to 256 KiB exceeds it by counts as its silence, so it is refused if another write of its key began meanwhile.

**Rejected.** A longer wait only lowers the probability. Assuming a correct clock for an unknown client would refuse every retry that reaches another node.
All of `User-Agent` would tell more clients apart, but boto3 changes it with the operation. A refusal after the request's registration at the disks would make each retry overtake the next.

**Tests.** `TestDelayedWriteOfAKnownClientDoesNotReplaceALaterOne` fails without the fix; `TestDelayIsMeasuredAgainstTheSameClient`. The script held in 3 of 3 runs with HAProxy, and in 3 of 3 with nginx.

**Cost** (by reading). Clients that share an address and a key, and whose clocks differ by 1.5 s to 3 minutes, look like one. The slower one, if it is behind the node too, gets 503 for a key that was written within that difference, and on a busy set for any key. So does a client whose clock is set back, for up to 10 minutes.

**What remains** is L6: a client that this node has not seen in time, a larger body, a multipart upload, a presigned URL, and a delay above 3 minutes.
Dates are whole seconds, so a timeout below 2.5 s is not always covered either ([relays-4](relays-4.md)).

**Regressions** of the first version are in [relays-1](relays-1.md).

**A remainder of rewrites-4** showed in the reruns. About 1% of the copies onto a key that is written without a pause get 503, because they take over 500 ms and are overtaken. Its script showed that in 3 of 24 runs before this fix and in 6 of 24 with it, side by side, and is now an expected failure.
