# V1: the limiter misses the first bounds on fairness (open)

**Found by** an independent model that compared the tests before and after commit 395c655. Most bounds have been restored. The rest are now expected failures, with their original workloads:

| test | first bound | now |
| --- | --- | --- |
| `TestKnownBugFloodDelaysThePagesOfAnotherKey` | a page of 10 ms takes at most 20 ms beside 200 clients of another key | 27 ms beside PUTs. 197 ms beside listings, which are never limited below 1,000 a second. |
| `TestKnownBugModerateWritesWaitOnOverloadedNodes` | 750 PUTs a second of 100 ms never wait | up to 3.5 s, if all 48 gateways are as busy and every node is overloaded |

Attempts, one simulated run each:

| lowest limit; time for which a request counts | gains | breaks |
| --- | --- | --- |
| 8; 500 ms | the page beside PUTs | 200 PUTs a second wait for 3 s, and a closed loop is refused. |
| 24; 30 ms | the 750 PUTs a second | Four tests: a burst is not refused, and a flood keeps 80% of its rate beside listings. |
| 8; 10 ms | the 750 PUTs a second | The same four, and the page beside PUTs takes 207 ms. |

The old throttle guaranteed each key a rate. I19 needs a limit that can fall below the capacity of any cluster, so no attempt was kept.
