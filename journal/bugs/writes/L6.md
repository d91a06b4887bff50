# L6: a write that a load balancer holds back replaces a later one

**Found by** an earlier review of the limits. [L5](L5.md) describes the cases that are fixed.

**Why no server can prevent the rest.** Take two runs, in which a PUT of a key is acknowledged at time 1.

| run | the DELETE that reaches the node at time 2 | required outcome |
| --- | --- | --- |
| A | Its client sent it at time 0, and gave up. The load balancer held it, and hides the close. | It must not apply. |
| B | Its client sent it at time 2, with a clock that is 2 behind, or with a URL that was presigned at time 0. It waits. | It must apply. |

In both, the nodes receive the same bytes at the same times, and the load balancer acknowledges every probe. So they decide alike, and one run is wrong.
S3 allows a clock to be 15 minutes off and a URL to be 7 days old. A refusal by date would therefore fail every retry of B for that long.

Other requests of the same client can tell the runs apart, which [syncs-11](syncs-11.md) uses. The argument holds for a client that the node does not know.

**Test.** `TestWriteThatALoadBalancerDelaysDoesNotReplaceALaterOne` is run A, as an expected failure.

The same two runs exist for each case that syncs-11 leaves out. A presigned URL has no date of its own, htslib reuses one for the parts of a minute ([relays-1](relays-1.md)), and a large body takes long without any fault.
[relays-4](relays-4.md) has them for a short delay.
