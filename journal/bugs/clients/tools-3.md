# tools-3: behind the HAProxy example, the request after a refused PUT fails

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A PUT with `Expect: 100-continue` got 403 before its body. boto3's next request on that connection failed or hung.

**Cause.** HAProxy kept the client's connection open, and read the next request as the announced body.

**Fix.** The example adds `Connection: close` to a failure of a request with `Expect`.

**Test.** `expectRequestAfterRefusedPut` in `TestClientsBehindExampleLoadBalancers` (tag `clients`).

The finder's script held in 3 of 3 runs.

**Cost.** A new connection after each such failure.
