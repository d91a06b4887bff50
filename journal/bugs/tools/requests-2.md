# requests-2: one node with a slow link delayed `ls` by 40 s

Found by an independent model that tested the fixes of requests.

## How it showed

The last read of a pass was never hedged while its own data trickled in. The fix of [tools-1](tools-1.md) had caused this.

## Cause

A read with no later one cannot be overtaken.

## Fix

One hedge at a time is always allowed.

## Tests

`TestArrivingReplyGetsOneHedgeAndNoTimeout`, which had required no hedge, and now requires exactly one. The finder's script held in 3 of 3 runs.

## Cost

A saturated link carries one more read for each job.
