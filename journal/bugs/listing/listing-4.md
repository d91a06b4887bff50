# listing-4: each listing walked a whole block during a mass delete

Found by an independent model that tested listings.

## How it showed

A directory of 20 keys cost 24,600 to 45,900 scanned records for each request.

## Cause

A block that the feed does not cover was walked again, but the feed covers no copy while it has suspended the range.

## Fix

A page without a token walks such a block again only once it is 15 s old, and takes a shared walk until then.

## Rejected and failed attempts

With an age of 2 s, the script still counted 757 to 948 records for each listing, and failed in 2 of 3 runs.

## Tests

`TestPagesInASuspendedRangeDoNotEachWalkABlock`: 96 block walks for 50 pages without the fix. The finder's script held in 3 of 3 runs.

## Cost

After a feed restarts, pages without a token may take shared walks for up to 15 s.
