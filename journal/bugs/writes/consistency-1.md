# consistency-1: a write that a partitioned proxy retransmits replaces a later one

Also consistency-2.

**Found by** an independent model that tested consistency.

**Symptom.** A proxy lost its links to the nodes and to its clients for 3 s. The clients timed out and wrote their keys through a node. After the partition, 24 of 24 abandoned writes committed.
That took a body above 12 KiB, NAT, or a new connection.

**Cause.** The proxy's kernel delivered the end of the request seconds after the proxy had checked its client. The header of [L5](L5.md) bounds that delay in none of the three cases, and the node's probe ends at the proxy.

**Fix.** The end of a write is sent with a `TCP_USER_TIMEOUT` of 250 ms, so the kernel drops the connection instead of delivering it late, even if the proxy is paused.
Before the last byte of a streamed body, the proxy waits until the rest has left and the node's window has room. Only then does it probe its client, so a slow node or link neither outdates the probe nor causes that timeout.

**Other options, not built.** Counting a gap in the body as silence would also refuse slow clients. A trailer with the time of the probe needs the chunked encoding, which changes a signed header.

**Tests.** `TestEndOfAWriteIsNotRetransmittedForLong` fails without the fix. `TestClosedReceiveWindowDoesNotFailAWrite` covers a stalled node.
Both scripts held in 3 of 3 runs of each variant. The second now also counts a DELETE that got 503, because none times out any more; it still fails on 0.3.0 in 3 of 3.

**Cost.** A write gets 503 if all packets are lost for half a second at its end. Before, it could wait for 6 s.
