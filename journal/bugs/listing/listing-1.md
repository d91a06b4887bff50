# listing-1: a node that reached every disk answered all listings with 503

Found by an independent model that tested listings.

## How it showed

While a group was split in two, a gateway served PUT and GET, but no page.

## Cause

A node outside a group relied on that group's walkers and reporters, none of which reached a quorum.

## Fix

It scans the group's disks itself if the walkers fail or are all late, and probes them itself likewise.

## Rejected and failed attempts

With only the walk's fallback, each page waited 2.8 s for a report. `CallBeforeFallback` for reports dropped a late but valid one, and failed `TestLateReportServesNoRequestThatArrivedAfterItsExpiry`, so the probe now runs beside the calls. Sharing its result through `sync.OnceValue` stopped the simulation's clock, which does not advance while a goroutine waits for a mutex. Probing whenever the reporters were late failed `TestCallsDoNotMultiplyWithLatency`, so a node with a slow round trip does not probe.

## Tests

`TestNodeThatReachesAllDisksListsDuringAPartialPartition`, which fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

A failing walk or report makes one more round of calls.
