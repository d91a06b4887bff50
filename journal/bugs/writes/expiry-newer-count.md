# A version expired after it had ceased to be due

A known issue of 0.4.0. An independent model's review reproduced it on real processes.

## How it showed

A key had three versions, and a rule kept one noncurrent version. The scanning node paused while it expired the oldest. A client removed the second, and read the oldest. When the node resumed, 6 of 175 such versions were gone.

## Cause

The expiry checked the newer versions before its commit, and nothing told a later removal of that commit.

## Fix

The expiry is [announced](../../decisions/writes/announcements.md) before that check, and a client's removal decides the announced expiries of its key before it is acknowledged.
The prototype had disks refuse the late commit instead. The paused node's own disk accepted it, and 9 of 181 versions were lost.

## Test

`TestExpiryDoesNotCommitAfterTheRemovalOfANewerVersion`, which was the expected failure.

## Cost

76 calls instead of 62 at 6+2, under the key's lock. A removal waits up to 2 s for a stalled expiry, whose version then starts its age again.
