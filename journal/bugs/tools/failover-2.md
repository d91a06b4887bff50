# The tools and the proxy kept meeting a silent rack

**Found** by an independent model's test of 0.4.0, in five forms.

| id | how it showed | cause |
| --- | --- | --- |
| failover-2 | `undelete`, `ls --versions`, `splits` and `du` failed after 60 s, with 21 of 28 endpoints serving. | Four timeouts went to four neighbors. |
| failover-3 | With blocks of 2 s, the proxy's pages stalled for 5 s. | The hedge delay exceeded the call's timeout, and block calls started no check. |
| failover-4 | A PUT through the proxy got 503 after 20 s. | Its three attempts went to neighbors that nothing had checked. |
| failover-5 | `sync` fell to a third of its rate. | A silent endpoint was avoided for 2 s. |
| mirror-2 | `sync` failed 15 to 20 of 128 keys beside a node that answered 503. | A node that fails at once is always the least busy one. |

**Fix.** One choice of endpoints with health checks, for all of them. See [the decision](../../decisions/cluster/failover.md).

**Tests:** `TestOneRequestFindsASilentRackAndNoLaterOneMeetsIt`, `TestEndpointThatAnswers503IsAvoidedWhileItIsUnavailable`, `TestHedgeLeavesASilentEndpointBeforeALongDelay`.
