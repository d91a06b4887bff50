# requests-4: a retransmitted DELETE passes a load balancer

**Found by** an independent model that tested the fixes of requests, and during the work on L6.

**Symptom.** [connectors-14](connectors-14.md), with the packet loss between the clients and either example load balancer: 13 to 16 of 16 later PUTs were lost.

**Cause.** The load balancer's own socket acknowledges the node's probe.

**Fix, test and cost.** See [L5](L5.md): such a write waits 300 ms for its close. The finder's script held in 3 of 3 runs.
