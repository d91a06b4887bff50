# recheck-4: an exhausted disk does not free deleted small objects (open)

Found by an independent model that tested the last fixes.

## How it showed

100 s after objects of 128 KiB that filled half its drive were deleted, the disk still had no vote.

## Cause

A disk without a vote reclaims shard files, but not its payload log.

## Fix

None yet.

## Tests

The script `recheck/4`, which is expected to fail.
