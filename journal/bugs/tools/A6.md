# A6: a write that the proxy has sent to a paused node gets 503

**Found by** earlier fault runs. It is not fixed.

**Why.** The proxy sends a whole PUT, its kernel gets the acknowledgement, and nothing follows. In one run the node was paused before it read the request.
In the other it was paused after the commit, and another client has since read the object and replaced it. The proxy sees the same in both, and so does any other node once the key is overwritten.
Sending the write again would make it take effect twice in the second run. A request id in each record would not last beyond that overwrite either: it takes a
consensus and a marker for each write, as [a completion](../writes/suspects-2.md) has at the cost of a dozen quorum operations. So the proxy answers 503, and the client decides.

**Test.** `TestKnownBugProxiedWriteToAPausedNodeFails`, as an expected failure.
