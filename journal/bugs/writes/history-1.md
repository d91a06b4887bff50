# history-1: a write that the proxy gave up commits after a partition

**Found by** an independent model that checked recorded histories.

**Symptom.** One of four nodes dropped all packets for 10 s. The proxy answered a forwarded PUT or DELETE with 503, the client
repeated it and wrote the key again. Seconds after the partition, the first request committed and replaced the newer value.

**Cause.** The proxy gave up with an ordinary close, after which its kernel kept retransmitting the request. The node counted
the silence from the late arrival, so the request looked new.

**Fix.** Connections for forwarded writes have `SO_LINGER` 0 from the start. A close, or the end of the process, now discards
the unsent data. The node no longer depends on that either: see [connectors-14](connectors-14.md).

**Test.** `TestAbandonedWriteResetsItsConnection` in `internal/proxy/forward`; without the fix the node sees an ordinary end of stream.
The finder's script held in 3 of 3 runs.

**Cost.** A node sees a reset when the proxy closes an idle connection.
