# tools-9: behind the nginx example, writes get 502 while a node is stopped

**Found by** an independent model that tested the clients and connectors. The fix of [connectors-1](connectors-1.md) caused it.

**Symptom.** With one of four nodes stopped, about 10 of 100 PUTs got 502.

**Cause.** `proxy_next_upstream off` also ends the failover of a write that was never sent, and `fail_timeout=1s` tries the dead node again every 2 s.

**Fix.** A `HEAD /-/available` takes the same route before each write, as an `auth_request`. It may fail over, and the nodes that it marks as failed are avoided by the write.

**Test.** `TestClientsBehindExampleLoadBalancers` (tag `clients`) sends PUTs without retries after it has killed a node.

The finder's script held in 3 of 3 runs.

**Cost.** One more round trip between nginx and a node for each write. nginx needs its `auth_request` module, which Debian's has.

**Second fix.** A write still got 502 if the mark expired just after its preflight: with 32 clients, 3, 7 and 11 of about 4,700 in 40 s (`9_nginx_concurrent_writes.py`).
Sending the write to the address that had answered the preflight fixed that. It stopped being enough once nginx buffered bodies ([interfaces-1](../writes/interfaces-1.md)), which puts the whole upload between the two.
A buffered write can be sent again, so the example now does that if nothing was sent. No write failed in 3 of 3 runs.
`TestClientWriteOutlastsANodeThatStopsAfterThePreflightOfNginx` fails without it.
