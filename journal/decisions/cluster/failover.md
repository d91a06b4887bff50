# Outlasting a lost rack

**Problem.** On 48 machines, cutting off 4 nodes of each group, which is within parity, took the wave from 70,000 to 9,000 pages a second, with pages of 10 s. Local scripts showed two families of causes. That they explain the large run is inferred from its symptoms; it has not been repeated there.

## Candidates of a role

A block had `P+2` candidate owners from the whole cluster, and a feed `P+1` of its group. Those numbers suffice only if the candidates share a set. With a quarter of 48 nodes down, a block loses all six with a chance of 7.5e-5, which is 28% of buckets with 40 million keys.

| option | result |
| --- | --- |
| rank all nodes, suspects last | A failure that every node returns, such as a set without a quorum, would visit 48 nodes instead of 6. Not built. |
| the first `count` nodes that respond | Changes the lists, and so the calls, with every single failure. Not built. |
| add the node itself (the prototype) | Ends failover-1, but a node cannot serve another group's feed, and each gateway walks the block for itself. |
| **add responding nodes while fewer than two candidates respond; for owners also the node itself** | Chosen. Gateways agree on the replacement, a feed keeps a standby, and a list with two responding nodes is as before. The node itself covers the call during which all candidates turn out to be down, since suspicion expires on an idle cluster. |

The rule is `hedge.OrderCandidates`. It serves owners, shared walks, feed servers, reporters, group walkers and table exchanges, also in a wide cluster. Key locks and samples take `P+1` disks of one set, which is enough, and a relay has a direct fallback.

## Choosing an endpoint

The tools moved to the next endpoint after a failure, which is in the same rack, and avoided a silent one for 2 s after it had cost them 10 to 15 s. The proxy had health checks, but only of endpoints that a forwarded request had met.

| option | result |
| --- | --- |
| avoid for four times the wait, and skip to a random endpoint (the prototype) | Passed the scripts, with `undelete` at 70 s. Each silent endpoint still costs a request one timeout every minute, and the proxy and the tools keep two mechanisms. |
| hedge every request | Not for copies and writes. |
| **the proxy's health checks, moved into `EndpointGroup`** | Chosen. A request that waits for 0.5 s, fails, or gets 503 has its endpoint checked. The first failed check without a response starts one of every endpoint, at most every 5 s. An endpoint is avoided until a check succeeds, and a retry draws among the others. |

In `TestOneRequestFindsASilentRackAndNoLaterOneMeetsIt`, 1 of 280 requests meets a silent rack of 7 among 28 endpoints. In the script failover-5, `sync` copied 508 files a second of a limit of 500, against 160 before.

`bench` and `verify` do not enable the checks, because they must keep reaching faulty nodes. A tool with one endpoint has no choice to make, and sends none.

**Wrong guess:** that hedging as soon as an endpoint is silent would end failover-3. One block in a run still timed out: it had waited 2 s when its node fell silent, the check took 2 s, and the second node needed 2 s more, against a fixed 5 s. That timeout now grows with the hedge delay, up to 10 s.

**Cost.** An unsigned `GET /-/available` for each slow request, at most one at a time for an endpoint, also to other stores if they have several endpoints. A tool's request that is already waiting for a silent node still takes its timeout, once.

**Still open.** A proxy that is cut off from all nodes answers after 8.6 s instead of 2 s (failover-6); it was 9.5 to 12.5 s.
