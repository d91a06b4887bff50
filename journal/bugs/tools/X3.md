# X3: a proxy answers 503 for good once its endpoints are removed

Also interfaces-3, the lead that a proxy behind a load balancer never notices a silent node.

**Found by** an earlier run of a full replacement of machines, and the lead by reading.

**Cause.** The proxy knew only its flags. And a load balancer passes its health checks to the healthy nodes, so a request to a silent one waited without a limit.

**Fix.** The cluster's description, which the proxy now also reads while it is idle, names the nodes. Once all endpoints fail their checks, it replaces them with nodes that answer, and returns to
each one that answers again. It does so only if the cluster has named one of its endpoints: through a tunnel, or in a restored copy, those names may lead to another cluster.
With a single endpoint and without that evidence, it also gives up a request after 60 s without data.

Adding all nodes at once was rejected, because an operator may have chosen the gateways on purpose.

**Tests.** `TestProxyOutlastsItsOnlyEndpoint` runs real processes. `TestSilentNodeBehindALoadBalancerIsGivenUp` covers the lead. The script of interfaces-3 now gets its 503 after 61 s, in 3 of 3 runs.
It expects 20 s, and stays an expected failure. Through a load balancer, a paused node looks the same as one that works on a batch delete for 55 s.

**Cost.** One request every 10 s from an idle proxy, and any access key can read the nodes' addresses. Requests get 503 until the next search, which runs every second.
