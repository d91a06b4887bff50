# tools-1: `ls` jobs on a saturated link timed out together

Found by an independent model that tested the clients and connectors.

## How it showed

37 to 40 of 40 jobs failed on a link of 50 Mbit/s that carries them in turn.

## Cause

Each job kept 96 blocks in flight, asked for each again after 200 ms, and dropped it after 15 s although its data was arriving.

## Fix

A pass starts with 4 reads and adapts that number to their latency. The timeout counts from the last byte. While data arrives, only one read at a time is hedged without a later read having overtaken it ([requests-2](requests-2.md)).

## Rejected and failed attempts

Never hedging an arriving reply would let one node with a slow link set the speed of the pass.

## Tests

`TestArrivingReplyGetsOneHedgeAndNoTimeout`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

A pass needs about five round trips to reach its full window.
