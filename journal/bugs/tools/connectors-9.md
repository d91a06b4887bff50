# connectors-9: `ls` failed while `listing.force_walk` differed between nodes

Found by an independent model that tested the connectors.

## How it showed

One node's 501 ended a pass that another node had granted.

## Cause

A refusal that concerns one endpoint was taken for the store's answer.

## Fix

501 and `RequestTimeTooSkewed` move a request to the other endpoints. If they refuse too, `ls`, `diff` and `du` continue with pages after the last block that they consumed. Those pages begin after the pass did, so its guarantees hold.

## Tests

`TestToolsContinueWithPagesAfterTheirLastBlock`. It fails without the fix. The finder's script held in 3 of 3 runs. `TestListingToolsOutlastRefusalsAndNoticeANewBucket` covers the failover.

## Cost

A store that answers 501 to the block API gets up to four more requests at the start.
