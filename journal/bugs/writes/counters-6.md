# counters-6: after a late response, a proxy's next write on that connection gets 503

**Found by** an independent model that ran the history check ([counters-1](../growth/counters-1.md)).

**Symptom.** A response to the proxy was lost for 1 s. The next small write on that connection was refused within milliseconds if its key had just been written, with a silence of 1.7 s.

**Cause.** The offset header of [L5](L5.md) refers to the arrival of the previous response, and the node counted from its departure.

**Fix.** The proxy also sends that arrival time by its own monotonic clock. The node compares it with the fastest response or handshake of that connection in the last minute. No data arrives before it leaves,
so what the proxy's interval exceeds the node's by was a delay of the response, and the node subtracts it. It allows for 1% of drift, and never subtracts more than the previous exchange took by the proxy's clock.
Nodes of 0.3.1 ignore the header, and its proxies do not send it.

**Other options, not built.** A proxy cannot tell a late response from a slow node or a queue on the way there. Closing the connection or omitting the offset after each slow exchange would bring back [ordering-2](ordering-2.md).
The node's last retransmission is no bound, because the original may have arrived.

**Tests.** `TestLateResponseIsNoSilenceOfTheNextWrite` and `TestSilenceIncludesTheDelayOfARequestButNotOfThePreviousResponse` fail without the fix. The script held in 3 of 3 runs.

**Cost.** One header and one system call for each forwarded write.

**What remains,** by reading. A connection has no earlier sample if its handshake was retransmitted and its first response is late, or if all its responses of a minute were late.
