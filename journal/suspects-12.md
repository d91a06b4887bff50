# suspects-12: cached pages were served beyond parity

Found by an independent model that tested suspected bugs.

## How it showed

Pages with a token got 200 for up to a second after a GET had got 503.

## Cause

A report of quorum was valid for 2 s.

## Fix

Each cached page, on a node or a proxy, needs probes that began after its request. Concurrent pages share them. A pass over the block API needs them at its end.

## Attempts

The first fix needed such probes only for the last page, and after a node or proxy had itself seen a failure. The script still showed the bug, on a proxy that had seen none.
That design remains as `listing.reuse_reports`, because its pages are exact and it is much cheaper.

Probes for each page ran alternately with it three times, on the rig of [the cost of the fixes](cost-of-fixes.md), where 48 nodes share 32 cores:

| | first fix | each page | ratio of medians |
| --- | --- | --- | --- |
| direct pages a second | 22,662; 25,715; 26,091 | 8,687; 9,045; 9,240 | 0.35 |
| proxied pages a second | 22,620; 24,127; 23,228 | 6,005; 6,184; 6,137 | 0.26 |
| median latency, direct | 4.0 ms | 20.1 ms | |

A pause of 3 ms before each probe of a busy reporter, to share it more widely, gained nothing: 5,644, 2,849 and 5,918 direct pages a second against 5,805, 6,458 and 6,752, on a noisy host.

## Tests

`TestNoCachedPageIsServedBeyondParity` requires 503 where `TestReusedReportSparesAPageItsProbes` shows the 200 of the first fix. The script held in 3 of 3 runs. `TestNoPassEndsBeyondParity` and `TestNoCachedPageFollowsARequestWithoutAQuorum` now run with the setting, since the default would satisfy them without their guards.

## Cost

A round trip to every group for each page, as measured above. It was not measured on separate machines.
