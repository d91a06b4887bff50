# Review of the tickets and of the idle history

An independent model tried to break [the commit in two requests](../decisions/writes/tickets.md) and [growth-16](../bugs/writes/growth-16.md). It found no write that applied twice or late,
and six faults of availability, latency or a refusal. All runs used four nodes at 3+1 on tmpfs and loopback, on 32 cores with a load average of 110 to 200.
The versions of each table ran at the same time, and each cell is one run.

## What held

| attempt | result |
| --- | --- |
| PUTs of 3 bytes and 70 KB, DELETEs, copies, and PUTs with `If-Match` or `If-None-Match`, closed after 0 to 600 ms and then overwritten. 8 to 12% of the proxy's packets were lost, and nodes, proxies and load balancers paused at random. | 0 of 7,091 keys replaced: with the nodes as endpoints, through HAProxy, through nginx and through a second proxy. 0.3.2 lost 25 of 1,727 through HAProxy. |
| 8 clients increment one counter with `If-Match`, under kills, stops and pauses | In 3,112 increments no value had two successors, and no refused write was read. |
| two rolling restarts under 24 writers, with the nodes, HAProxy or nginx as endpoints | 2 failures in 38,492 writes, and 8 in 40,392 with 0.3.2 |
| 12 slow uploads through a proxy and a gateway, half of them conditional, while every storage node restarts | all 200 |
| the AWS CLI, rclone, mc, s5cmd and s3cmd without retries, through one and two proxies to nodes with TLS; the key commands through one | no failure |
| 0.3.2 and this release as node, first proxy and second proxy, in every order, with presigned URLs too | Each mixed route refuses S3 writes and names the upgrade. Reads go on. |

## What failed

### 1. Writes collapsed under overload

A write kept its admission slot until its ticket returned. The ticket needs a connection, and the writes that waited for that slot had all of them.
It expired after 2 s, and the next write met the same fate. Neither limit shows this alone, and the tests had only one at a time.

250 clients send 400 KB in 1 s each, for 20 s, with `s3.max_requests = 8`:

| writes that succeeded, and that failed | 0.3.2 | tickets | fixed |
| --- | --- | --- | --- |
| `s3.max_connections = 32` | 4,499 and 0 | 894 and 384 | 4,582 and 0 |
| HAProxy with `maxconn 12` for each node | 4,686 and 0 | 234 and 1,467 | 4,250 and 0 |

A prepared write now exchanges its slot for memory of a pool of its own, which nothing waits for. An operation that takes its ticket before it starts is admitted again afterwards.
The commit thus runs outside the limiter. With 2,400 small PUTs in flight that cost nothing measurable: 2,629 a second, against 2,146 before and 2,387 with 0.3.2.

Keeping the write's connection for its ticket was rejected by reading. It does not help with a load balancer's queue, which is one of requests.

**Open (tickets-1).** A batch delete keeps the memory of its document, which it really uses. The default limit holds about 90 batches of 64 keys or more on each node. If further ones have all connections, tickets
still expire, as they do once the new pool is full. With 24 connections and 160 clients, 278 of 881 batches got 503 at a memory limit of 200 MiB, and none of 6,817 at the default.

### 2. One contended key failed the rest of its batch

A second probe waits until the silence is 550 ms. The proxy did that wait, and all keys of a batch share a ticket, so the others began only when any concurrent write overtook them.
The gateway now waits, for that key alone.

| two clients delete 1,000 keys, which four others keep writing | 0.3.2 | tickets | fixed |
| --- | --- | --- | --- |
| batches with an error inside their 200 | 0 of 53 | 17 of 18 | 0 of 52 |
| median time | 0.53 s | 1.76 s | 0.55 s |

### 3. Contended direct writes waited 550 ms

The model that built conditional writes found this and its cause. The age of a probe was compared with an age that had been measured earlier, so a probe could seem older than the call that sent it.
The times are now compared. Of 960 PUTs by 16 clients to one key, 108 were slow, against 2 with 0.3.2 and none with the fix.

### 4. A stop failed the writes in progress

With one endpoint, as on a single machine, a stopping node received a whole upload and then could not receive its ticket. It now keeps accepting until the proxied writes that preceded the signal have ended, for up to 15 s.
The first version of that fix assumed that its health checks failed meanwhile. Only the closed listener had made them fail, which the new test showed.
A stopping proxy still fails the writes of another proxy that has no other endpoint.

### 5. A node that was cut off failed the writes of others

HAProxy gave it their tickets, and the proxy took its failure to forward one for final. Such a ticket is now repeated. In a cut of 15 s, 17 writes failed with that error before, and 3 with the fix.

### 6. `key rotate` of an earlier proxy was accepted

It got neither a ticket nor the refusal that S3 writes get. It is now refused.

## The changed and deleted tests

| change | verdict |
| --- | --- |
| The tests of the offset, hop and relay headers, of the last byte and of the retransmission timeouts | Their code is gone. `TestRetransmittedWritesDoNotReplaceLaterOnes`, `TestProbeDoesNotCountAnEarlierAcknowledgement` and the test with a holding load balancer cover the promise. |
| `TestPauseBeforeTheLastByteOfAWrite`, `TestDelayedWriteIsProbedOrReportedAsSilent` | **Weaker.** No other test of the package failed if the proxy reported a silence of zero. `TestGatewayLearnsTheStatusOfTheClientAtTheTimeOfItsTicket` restores that. |
| The tests that told a load balancer from the proxy | **Weaker.** The tests of the proxy and of load balancers passed whichever side `X-Forwarded-For` was taken to come from. `TestOnlyALoadBalancerBeforeTheProxyMakesAWriteForwarded` restores that. |
| `TestOnlyReadsAreRepeatedAfterANodeReceivedThem` lost its writes | `TestWriteIsRepeatedOnlyBeforeItsTicket` is as strict for S3. Operator requests had only an indirect test, and now have `TestOperatorRequestIsNeverSentTwice`. |
| The simulation and `verify` grant a proxy no close delay; A6, `interfaces/3` and the silent node's test require success | stricter |
| `rewrites/5b` drops the ticket instead of the last byte; `ordering/3` uses a port for each key; the idle TLS connection lost its proxy header | as strict |

`TestWriteAbandonedAtAProxyDoesNotReplaceALaterOne` had no conditional write, and now has three. `TestWithheldTicketDoesNotExcludeOtherWrites` first fills the new pool, and keeps its assertions.
