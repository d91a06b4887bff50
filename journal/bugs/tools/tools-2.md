# tools-2: hedged reads took the proxy above `--memory`

Found by an independent model that tested the clients and connectors.

## How it showed

While a set had no quorum, 440 waiting reads took a proxy of 128 MiB to 144 to 160 MiB.

## Cause

Each read opened a TLS connection to one endpoint after another, and kept them all.

## Fix

All hedges of a proxy share one limit: one for each 512 KiB of `--memory`.

## Tests

`TestHedgesOfAllCallsShareOneLimit`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

While the limit is reached, a read of a paused node waits for a free slot.
