# suspects-12: cached pages were served beyond parity (partly fixed)

Found by an independent model that tested suspected bugs.

## How it showed

Pages with a token got 200 for up to a second after a GET had got 503.

## Cause

A report of quorum is valid for 2 s.

## Fix

The last page of a pass, on a node, a proxy or the block API, needs probes that began after its request. A node or proxy that has answered 503 for lack of a quorum needs such probes before its next cached page.

## Rejected and failed attempts

Probes for every page would close the window, at a round trip to every group for each page of a proxy. That was not built. The pages in the window are exact, and their pass cannot end.

## Tests

`TestNoPassEndsBeyondParity` and `TestNoCachedPageFollowsARequestWithoutAQuorum` fail without the fix. The finder's script still shows the bug in 3 of 3 runs: its node serves no further page, but its proxy, which has seen no failure, does for a second.

## Cost

One more round of calls for each pass.
