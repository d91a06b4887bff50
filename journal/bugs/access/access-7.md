# access-7: unsigned headers backdate objects and falsify `top`

**Found by** an independent model's test of 0.4.0.

**Symptom.** `X-Shardwalk-Request-Time` dated an object a day back, and `X-Shardwalk-Proxy-Usage` made `top` count 0 of 80 MiB. By reading, `X-Shardwalk-Proxied` raised any download's stall timeout to an hour.

**Cause.** The node took all three from any peer.

**Fix.** The request time counts only from a trusted load balancer. The usage is now `X-Amz-Shardwalk-Usage`, which must be signed, and is bounded. `X-Shardwalk-Proxied` must prove a valid access key.

**Test.** `TestUnsignedUsageIsNotCounted`, `TestReportCannotOverflowACounter`, `TestRequestTimeHeaderOfATrustedLoadBalancerDatesItsObject` and `TestProxiedDownloadMayStallForLonger`. The finder's script held in 3 of 3 runs.

**Cost.** Behind an nginx that is not listed as trusted, an object has the time of the end of its upload. That brings back [rewrites-1](../writes/rewrites-1.md) there: `aws s3 sync` misses a change during an upload. Its script showed that, and now lists nginx as the manual says. A proxy of 0.4.0 loses its usage reports and its longer timeout. The holder of a secret can still overstate that key's own usage.
