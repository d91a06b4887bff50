# ordering-6: a write that is cancelled at a proxy, and whose close is lost, replaces a later one

**Found by** an independent model that tested the order of writes, as a lead: [ordering-3](ordering-3.md) at the proxy's listener.

**Symptom.** A client sent a PUT to the proxy, closed within milliseconds, and wrote the key through a node. Half of its closes were lost. With the proxy descheduled for 4 ms, 263 and 296 of 600 acknowledged PUTs were replaced.
With the nodes descheduled instead, 176 were.

**Cause.** The proxy probed the client of a small write only after 100 ms without a sign of it, and reported a shorter time as silence, of which a node tolerates 500 ms. The node's own probe ends at the proxy.

**Fix of the first case.** The proxy probes before each write if the client has another IP address than the proxy's end of the connection. Between equal addresses no close is lost.

**Tests.** `TestRemoteClientIsProbedBeforeEachWrite` fails without the fix. `3_cancel_at_paused_proxy.py` held in 3 of 3 runs.

**Cost.** One round trip to such a client for each small write. On loopback it was within the noise of a loaded machine.

**The second case.** The client answers the probe, and then closes before the node's reservation. `6_cancel_through_proxy_at_paused_node.py` lost 168 and 193 of 600 keys.

**Failed try.** The proxy added 500 ms to the silence of such a client, which removes the node's tolerance. The script then held, with 0 of 600. But one client that overwrote one key in a loop got 503 for 120 of 177 PUTs, because the
silence is only an upper bound, in ticks of 10 ms.

**Fix of the second case.** The proxy relays the node's probe. It sends a random token in `X-Shardwalk-Probe-Relay`. A node that would probe writes that token to the socket instead, below TLS. The proxy removes it from the stream, probes its client
with the next two bytes of the response, and answers with one byte. The node needs no new bound: the proxy's first probe follows the connection's previous response, which is what the node's condition already refers to.
Older nodes ignore the header, and older proxies do not send it. It names its connection, so that no token reaches a load balancer that parses HTTP.
The first version named the address, and still lost 46 of 300 keys across NAT with TLS. With the TLS channel binding as the name, that run lost none.

**Options that were not built.** A refusal that the proxy repeats meets the next concurrent write, so a contended key would starve. An exact bound has the same fault. A 1xx response as the query would race with the handler's use of the response header.
A second request as the answer may reach another node.

**Tests.** `TestProbeOfTheNodeReachesARemoteClient` fails without the fix; `TestRelayedProbeLeavesBothConnectionsUsable`. The script held in 3 of 3 runs, with 0 of 600.

**Cost.** A contended write of a remote client takes one more round trip to that client, and gets 503 if the proxy does not answer within 2 s. One and eight writers of one key got no 503 in 3,235 PUTs, and none in 2,861 before.
Their median latency was within the noise of a loaded machine. The proxy of 0.3.0, nodes without the fix, and both example load balancers between proxy and nodes gave no 503 either.
One run across NAT in which no probe was relayed got 503 for 3 of 800 contended PUTs; the cause was not traced.

## ordering-6b: across NAT without TLS

No probe was relayed there, and 173 of 600 keys were lost. The wrong guess was that without TLS a node cannot tell NAT from a load balancer that parses HTTP. The `Connection` header of [probes-2b](probes-1.md) tells them apart,
so the node now relays if that arrives unchanged and without `X-Forwarded-For`. The case `plain across NAT` of `TestProbeOfTheNodeReachesARemoteClient` fails without the fix. The script held in 3 of 3 runs, with 0 of 600.
A load balancer that copies `Connection` against RFC 9110, and adds no `X-Forwarded-For`, then got the token ([delays-2](delays-2.md)).

## ordering-6c: behind a load balancer that parses HTTP

With HAProxy between proxy and nodes, 156 to 189 of 600 keys are lost. `6c_cancel_through_proxy_behind_balancer.py` is an expected failure.

A write is safe only if its client was open after the reservation, or if no other write began since it was last known to be open. The node can learn neither:

- It can ask with a 1xx response at most, and HTTP/1.1 has no way back on that connection. A second request may reach another node. Waiting for a close instead fails if the proxy is paused, and delays each contended write.
- It cannot bound the time since the proxy's probe, because it does not see how long the load balancer held the request ([L6](L6.md)). The failed try above therefore would not be safe here, even with its refusals.

**Three failed tries** gave such a write no tolerance. The node knows it by a relay offer that it has to decline.

1. The node adds 500 ms to the silence.
2. The proxy also waits 30 ms before the write, and reports no silence, so that the client's previous write is older than the error of the kernel's ticks.
3. As 2, but the node adds the 500 ms only after its reservation, so that an overtaken write waits for a successor and gets 200. This is the commit "presence: try no tolerance for a write whose probe is not relayed".

Remote clients then wrote one key through a proxy and HAProxy, with three attempts for each PUT. Each cell is one run of 10 s on a loaded machine.

| | unchanged | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| keys that the script lost, of 600 | 148, 157 | 0, 0 | 0, 0 | 0 |
| one writer: 503s, of all requests | 0 of 789 | 65 of 151 | 0 of 172 | 0 of 143 |
| its median latency | 12 ms | 66 ms | 55 ms | 62 ms |
| eight writers of 20 kB: 503s, of all requests | 0 of 1,322 | 252 of 474 | 359 of 859 | 32 of 136 |
| their PUTs that failed three times | 0 | 38 | 46 | 0 |

The third looked usable, but in 35 s, 5 of 569 PUTs of eight writers failed three times, and so did 5 of 645 of 32 writers, whose median was 2.3 s. It also cures only the script: with HAProxy descheduled
for 100 ms instead of the nodes, it lost 98 and 102 of 200 keys, and the unchanged code 99. None was kept.

A fix needs a new exchange through the cluster between the two phases of a write. That was not built.
By reading, the bug also remains with TLS for a write that the proxy has moved to another connection after its first probe, and for one whose response has begun.

**Fixed** later by [tickets](../../decisions/writes/tickets.md), which also replace the relayed probe.
