# A proxy's write commits in two requests

Ends [ordering-6c](../../bugs/writes/ordering-6.md) and [rewrites-5b](../../bugs/writes/rewrites-5.md), and the new ordering-6d and ordering-6e.

**Problem.** A write is safe if its client was open after its reservation, or if no other write began since that client was last known to be open.
Only the proxy sees the client, and only the gateway sees the reservation. A series of fixes let the gateway estimate what the proxy had seen: an offset, a hop marker, a receive time,
a token below TLS, a withheld and corked last byte, and timeouts on retransmissions. Each covered one route.

The README listed only the route through an HTTP load balancer, so the first commit refused that route. Three journal entries also named cases without one, by reading.
A model then tried two variants of `ordering/3` against 0.3.2, and both showed in their first run:

| script | setup | keys lost of 600, 0.3.2 | with tickets, 3 runs |
| --- | --- | --- | --- |
| `ordering/6d` | The default deployment, with no packet loss. A local client cancels while the proxy and the nodes are descheduled for a few milliseconds. | 358 | 0 |
| `ordering/6e` | NAT without TLS, and a client that signs `Connection`, so that the hop marker cannot be sent | 145 | 0 |
| `ordering/6c` | HAProxy between proxy and nodes | 157 | 0 |

The manual excused 6d by asking for a client timeout of 500 ms. But a cancelled context or a killed job has no timeout.

**Decision.** The gateway reserves, and answers with a ticket. The proxy observes its client, and returns the ticket to any node ([the protocol](../../../docs/design/write-order.md#writes-through-a-proxy)).
The handler runs in a session that outlasts its first request. To the register that session is one more observer, so a proxied write passes the same checks as a direct one.

## Options

Only the chosen ones were built. The others were rejected by reading.

| question | chosen | rejected |
| --- | --- | --- |
| How does the ticket reach the proxy? | As a whole response. Any load balancer passes that, and the ticket reuses the connection. | A 1xx response, which load balancers need not pass on. A frame in a streamed response, which they may buffer, and which needs a second connection for each write: a node at its connection limit would deadlock. |
| When is the first ticket sent? | After the reservation. | At the end of the body, with the time since added by the gateway. That needs no hook in the register. But it trusts a clock that stands still in a frozen virtual machine, and leaves the prepare in the part that cannot be repeated. |
| When does the proxy probe? | If the key was written since the client was last known to be open, as a node does. | Always. A response has bytes for only three probes, which a batch delete would use up, and a client may delay its acknowledgement by 40 ms. |
| How is a ticket bound to its key? | An HMAC over the digest of the write's signature, and a new check of the key when it returns. | A signature by that key, whose secret the proxy often lacks, as for a presigned URL. One by the proxy's own key, whose rotation would then stop all writes. |
| What stops a new proxy at an old node, which would commit at once? | The request's header starts with `x-amz-` and is unsigned, which every release refuses. | A version in the cluster's description, which is read only every 10 s and from any node. |
| How does a PUT check its bucket? | After the ticket of its key. | With a ticket of its own, which would make three requests. |
| Does a slow write go to a second node, like a read? | No, only after a failure or 6 s of silence, and to at most three nodes. | Hedging is safe now, but doubles the prepares under overload, and a hedged copy reads its source twice. |

The silence is still needed, for a client that gives up without closing. The proxy now measures it after the reservation, so no delay between proxy and node has to be estimated.
A delay of the ticket on its way to the proxy looks like one of the write, so it can refuse an overwrite. The gateway then asks twice more.

## Cost

`shardwalk bench import` through one proxy to four nodes at 3+1, on tmpfs and loopback. Both versions ran at the same time, three times for 8 s, on 32 cores with a load average near 200.
The new version also had that day's other changes. Each cell has the range of the runs.

| | 0.3.2 | tickets |
| --- | --- | --- |
| 1 PUT in flight: median latency | 1.04 to 1.22 ms | 1.33 to 1.43 ms |
| 32 in flight: PUTs a second | 2,039 to 2,683 | 1,606 to 2,199 |
| 32 in flight: CPU time of the proxy for each PUT | 282 to 309 µs | 376 to 424 µs |
| 32 in flight: CPU time of all nodes for each PUT | 575 to 628 µs | 735 to 815 µs |

So a small proxied PUT costs about 1.3 times the CPU time, and one more round trip. Direct writes take no ticket.

## Gains in availability

One run each.

| | 0.3.2 | tickets |
| --- | --- | --- |
| 32 writers while each of four nodes is killed in turn: 503s | 22 of 9,465 | 6 of 9,369 |
| the same with SIGTERM | 0 of 9,302 | 0 of 8,895 |
| 1, 8 and 32 writers of one key: 503s | 0 of 6,951 | 0 of 6,780 |
| `interfaces/3`, a paused node behind HAProxy | 503 after 60 s, by the README | 200 after 15 s |
| `probes/3c`, bursts on a saturated link: 503s | about 1%, by the README | 0 of 2,006 |

A write still gets 503 if its node fails after the ticket has left, or after the transfer of a body above 64 KiB has begun.
At first a stopping node closed its listener before its tickets had returned. [The review](../../reviews/review-tickets-0.4.0.md) ended that, and a collapse under overload.

## What went wrong on the way

- The limit of 15 s for a step first applied to any single endpoint. It cut off requests that wait for a connection of a busy node, so it now applies only while health checks are answered.
- The first session buffered its whole response. A client could then hold a large one after its admission slot was free, so a step has at most 128 KiB, and the handler waits for the next ticket.
- One of seven runs of `ordering/6e` ended in a timeout of the script's own `connect`. The probable cause, which was not traced, is a reused source port whose resets the script drops. Each key now has its own port.

## Tests

`TestWriteAbandonedAtAProxyDoesNotReplaceALaterOne` holds each kind of write, and then each ticket, in a load balancer. The simulation no longer grants a proxy 500 ms to pass on a close, and no longer shows
a node how long the proxy's request took. Its variants without the ticket and without the bucket's check are caught. The tests of `cluster/ticket` cover the binding, the expiry and the memory.
The tests of the deleted headers, of the last byte and of the retransmission timeouts were deleted with them. Their scripts remain, and hold.
