# delays-2: the token of a relayed probe reached an nginx that passes on `Connection`

**Found by** an independent model that tried to break the fix of [ordering-6b](ordering-6.md). No release had it.

**Symptom.** Remote clients overwrote one key through a proxy and nginx, without TLS. nginx passed on `Connection`, as in templates for WebSocket, and added no `X-Forwarded-For`. Of 400 PUTs, 7 to 23 hung or got 503.

**Cause.** To relay a probe across NAT, the node took an unchanged `Connection` header for proof that nothing had parsed the request. nginx then got the token before the status line.

**Fix.** The proxy also sends a `Keep-Alive` header, and the node requires both. nginx removes that one by default. Comparing the addresses again would have brought back the loss of ordering-6b.

**Tests.** `TestLoadBalancerThatPassesOnConnectionGetsNoToken` fails without the fix. The script failed in 3 of 3 runs before, and held in 3 of 3 after, as did those of ordering-6b and probes-2b.
It sends 400 PUTs, because runs with the finder's 60 sometimes missed the bug.

**Cost.** One more header on each forwarded write.

**What remains,** by reading. A load balancer that copies both headers, and adds no `X-Forwarded-For` against the manual, still gets the token.
