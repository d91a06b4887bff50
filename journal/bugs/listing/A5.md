# A5: a barrier misjudged the state of the feed

**Found by** an independent model that reviewed the feed, and by `TestCallsDoNotMultiplyWithLatency/V1_page`, which was reported to fail in about 1 run of 40.

| cause | fix | test that fails without it |
| --- | --- | --- |
| A failure was remembered until a request started a probe, so the first request after an outage always skipped the feed. | It expires after 10 s. | `TestFirstRequestLongAfterAnOutageUsesTheFeed` |
| A probe with a block without positions calls no holder, and counted as a recovery. | Only a refreshed copy counts. | `TestProbeWithAnUncoveredCopyEndsNoOutage` |
| The timeout followed only walks that had ended. After a sudden rise of the latency, each page paid for a barrier and then for a walk. | It is evaluated again when it expires, and is at least nine round trips. | `TestTimeoutThatRisesDuringABarrierAppliesToIt` |

**Results.** The simulation's test did not fail in 120 runs, but only one of its cases came near its bound of 2. At a sudden round trip of 1 s a page made up to 1.8 times the calls of the baseline,
which itself varies from 38 to 60 with the random blocks. With the fix, the highest ratio of that case in 76 runs was 0.93. The test is unchanged.

**Cost.** During a lasting outage, a request that follows 10 s without a failed probe waits for the timeout again.
