# recheck-4: an exhausted disk did not free deleted small objects

Found by an independent model that tested the last fixes.

## How it showed

100 s after objects of 128 KiB that filled half its drive were deleted, the disk still had no vote.

## Cause

A disk without a vote reclaimed shard files, but not its payload log. The collector needs space for that, and the deletes in its index.

## Fix

The disk punches holes into sealed payload files, over the payloads that Q members have replaced. That writes nothing to the index. It merges adjacent payloads, and leaves every block that also holds other bytes.

Deleting only whole files was rejected without building it: one live payload would keep each.

## Tests

`TestObsoletePayloadsAreFreedWithoutTheirNeighbors` covers the disk's part on tmpfs, and `TestExhaustedDiskFreesOnlyReplacedPayloads` the choice of payloads. The finder's script held in 3 of 3 runs.

## Cost

Scattered shards of under 4 KiB free nothing until the disk votes, nor does a file system without holes.
