# registers-2: after a lost SYN-ACK, a proxy's small write is refused as delayed

Also syncs-10. The fix of [ordering-2](ordering-2.md) caused it; no release had it.

**Found by** two independent models, which tested histories of single keys and sync tools.

**Symptom.** The first small write on a plain connection whose SYN-ACK had been retransmitted got 503 `SlowDown` if its key had been written within 64 s.

**Cause.** The offset header of [L5](L5.md) refers to the handshake on a new connection. The node cannot date a retransmitted one, and assumed the longest delay.

**Fix.** The proxy sees such a handshake too: it has retransmitted its SYN, received a second SYN-ACK, or waited about a second. It then omits the header, and ends the write as in [rewrites-5](rewrites-5.md), which needs no earlier time.
For that write the node counts its own pauses from the end of the handshake.

**Other options, not built.** A bound from the number of retransmissions is at least 3 s, and would still refuse an overwrite. Discarding such connections fails on a link whose every handshake is slow.

**Tests.** `TestWriteAfterARetransmittedHandshakeIsNotDelayed` fails without the fix. Both scripts held in 3 of 3 runs.

**Cost.** One round trip for that write.

**What remains,** by reading. If the proxy's acknowledgement and the second SYN-ACK are both lost, the proxy cannot tell. The node then still assumes 64 s, and a retry succeeds.
