# tools-8: `ls` waited for a paused node after the others had answered 501

Found by an independent model that tested the clients and connectors.

## How it showed

With `listing.force_walk` and one paused node of four, `ls` failed after 60 s. The fix of [connectors-9](connectors-9.md) had caused this.

## Cause

`Hedge` now tried all endpoints after a 501, and waited for the last.

## Fix

Once all endpoints have been asked, a 501 is returned after one more hedge delay. The caller then lists pages.

## Tests

`TestNotImplementedDoesNotWaitForAPausedEndpoint`. It fails without the fix. The finder's script held in 3 of 3 runs. `TestListingToolsOutlastRefusalsAndNoticeANewBucket` no longer forbids pages while three of four endpoints refuse blocks, because a slow fourth now leads to them.

## Cost

None.
