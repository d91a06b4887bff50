# X3: a proxy answers 503 for good once its endpoints are removed

Also the lead that a proxy behind a load balancer never notices a silent node.

**Found by** an earlier run of a full replacement of machines, and the lead by reading.

**Cause.** The proxy knew only its flags. And a load balancer passes its health checks to the healthy nodes, so a request to a silent one waited without a limit.

**Fix.** The cluster's description, which the proxy now also reads while it is idle, names the nodes. Once all endpoints fail their checks, it replaces them with nodes that answer, and returns to
each one that answers again. It does so only if the cluster has named one of its endpoints: through a tunnel, or in a restored copy, those names may lead to another cluster.
Without that evidence it also gives up a request after 2 minutes without data.

Adding all nodes at once was rejected, because an operator may have chosen the gateways on purpose.

**Tests.** `TestProxyOutlastsItsOnlyEndpoint` runs real processes. `TestSilentNodeBehindALoadBalancerIsGivenUp` covers the lead. There was no script.

**Cost.** One request every 10 s from an idle proxy, and any access key can read the nodes' addresses. Requests get 503 until the next search, which runs every second.
