# recheck-3: a drill copy took the original cluster out of service

Found by an independent model that tested the last fixes.

## How it showed

A restored copy on other hosts replaced its nodes. It then reached the original, whose nodes all became superseded.

## Cause

The fix of [placement-4](placement-4.md) dialed a renamed node's former address, which in a copy is the original's.

## Fix

That part is undone: a former address is accepted, and never dialed.

## Tests

`TestFormerAddressIsAcceptedButNotDialed` replaces the test of that dial, and fails without the fix. No other model has checked this change.

## Cost

A node with an outdated cluster file reaches the real added nodes only while they call it.
