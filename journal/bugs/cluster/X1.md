# X1: wrong figures and states on the status page and in `top`

Found by a model that tried the status page of 0.2.0.

## How it showed

Hits and fallbacks added up to over 100%. A key that used many buckets could be missing from the busiest rows. A cut-off node called the cluster unavailable, a switch showed no ready node, and a cancelled move read like a finished one.

## Cause

Fallbacks were counted by reason, several for one page and also for failed pages. The other states were true for one node, or not recorded.

## Fix

`shardwalk_list_fallback_pages_total` counts each served page once, for the rate and its alert. A key with several buckets has a total row. The admin commands prefer a node that reaches every set. A notice explains a report from a node that reaches a minority, and nodes that are unready after a switch. The placement table records a cancellation.

## Tests

`TestListingRatesCoverOnlyTheWindow`, `TestBusiestKeyComesFirstAlthoughItUsesManyBuckets`, `TestConnectPrefersANodeThatReachesEverySet`, `TestStatusExplainsIsolationAndSwitch`, the simulation's test of a cancelled move, and `TestBrowserExplainsACutOffNodeAndSumsEachKey` in Chromium.

## Cost

While no node reaches every set, an admin command waits up to 5 s longer for one.
