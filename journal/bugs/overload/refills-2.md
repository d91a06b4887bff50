# A rebuild in runs of stripes delayed clients on slow links

**Found** by an independent model's test of the change to [runs of stripes](../../decisions/growth/rebuild-runs.md), which caused it. No release has it.

**How it showed.** On links of 200 Mbit/s, a GET of 2 MiB took 1.0 s during a rebuild, against 0.26 s before that change and 0.16 s without a rebuild.

**Cause.** A step of the scheduler had grown from one stripe to eight, or 12 MiB of reads. The lowest share counts steps in progress, a step is charged at most 500 ms, and nothing interrupts it.
So the same share held eight times as many bytes in the links' queues.

**Fix.** The scheduler says whether a step may be long, and it may only without clients. Otherwise a run is one stripe. The length is chosen when the step is admitted, so it follows the load within an object.
Requests that are too few to slow background work also keep its steps short: one S3 request to a node or a peer does for 5 to 10 s.

**Measurements.** The machine was heavily loaded by other programs. The script's GETs took 0.14 to 0.19 s without a rebuild.

| code | median GET during the rebuild | longest | rebuild |
| --- | --- | --- | --- |
| b0a7c5f1, before the runs | 0.30 s | 1.07 s | 53 s |
| runs | 0.89 s | 2.27 s | 11 s |
| fixed, three times | 0.32, 0.37, 0.35 s | 0.58, 0.67, 0.80 s | 15, 21, 18 s |

In one further pair on a quiet machine, both b0a7c5f1 and the fix had a median of 0.26 s, and rebuilt in 46 and 16 s. The fix stays faster because the node's four disks share each decoding.

On 16 nodes with links of 100 Mbit/s, the 95th percentile of small PUTs beside GETs was 0.13 s with single stripes, as at b0a7c5f1. The tester had 0.85 to 1.24 s with runs.
With only three PUTs a second there, nothing yields. Their median was 0.07 and 0.33 s at b0a7c5f1, 0.17 and 0.38 s with a first fix that ignored so few requests, and 0.05 and 0.18 s with this one. Each figure has only 11 to 14 samples.

**Rejected, not built:** a charge for each stripe of a run. It restores the mean share, but a client's call would still queue behind 12 MiB.

**Tests.** `TestRebuildDecodesSingleStripesBesideClients` fails without the fix. `TestSingleRequestOfAPeerCountsUntilItsTimeout` covers the polls.

**Cost.** Beside clients, the gain of the runs is gone. The idle speed [is unchanged](../../decisions/growth/rebuild-runs.md#single-stripes-beside-clients). The reply to a poll of the load has a second field.

**Open.** The nodes do not notice a gateway outside their group whose requests cause fewer than 8 calls a second on each: a disk cannot tell those from the nodes' own periodic reads.
`TestSingleRequestOfAGatewayOutsideTheGroupCounts` is expected to fail. Also, the runs that are in flight when the first client arrives are not interrupted.
