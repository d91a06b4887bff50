# sequences-1: `ls` and `du` failed on a gateway that served plain pages

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

While two groups could not reach each other, the tools exited with 503 after 65 s.

## Cause

The block API needs a block's owner, and no owner reached both groups.

## Fix

A pass whose retries end in 503 continues with pages.

## Tests

`TestToolsListPagesIfNoOwnerServesBlocks`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

The tools still need 67 s in that partition. If a set is lost during a pass, they retry twice as long before they fail.
