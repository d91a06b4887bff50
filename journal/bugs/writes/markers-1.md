# A failed write destroyed the version `null` after the enabling

Found by an independent model's test of 0.4.0.

## How it showed

A gateway died when its PUT or DELETE had committed on one disk, which was then cut off. Versioning was enabled, and the version `null` was read. When the disk returned, 8 of 8 such versions were gone or had other content.

## Cause

The fence refuses only commits. Healing and write-backs still spread a record of the fenced generation, which archives nothing.

## Fix

Before any request sees the bucket versioned, the enabling puts every change on a quorum, and retires the disks that stay absent. It skips only a set in which no object of the bucket can appear.

The first fix did that after the decision, and skipped every set without an object. The scripts markers-1b and markers-1c show the losses that this left. [The decision](../../decisions/writes/enabling-and-failed-writes.md) has the options and the numbers.

## Test

`TestFailedWriteDoesNotReplaceTheNullVersion`, `TestBucketIsUnversionedUntilItIsSettled`, `TestFailedWritesOfAnEmptyBucketAreSettled`, `TestWriteThatFailsDuringTheEnablingIsSettled`, `TestReadsContinueDuringTheEnablingAndSeeItsEnd` and `TestDeletionFencesTheReadsOfAnEnabling`, with eight broken variants. The three scripts held in 3 of 3 runs each.

## Cost

With a disk absent, the enabling of a bucket with objects takes 8 s longer, and that disk compares all records when it returns. While a disk catches up, it waits for up to 25 s and then gets 503. The bucket's writes wait for the slowest disk, for up to 10 s.
