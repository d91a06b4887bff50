# An abandoned DeleteBucket undid later settings

Found by an independent model's test of 0.4.0.

## How it showed

DeleteBucket timed out at a paused node. Versioning, lifecycle rules or CORS rules were then set, and the bucket was deleted when the node resumed.

## Cause

Only CreateBucket registered under the key that DeleteBucket checks.

## Fix

Every change of a bucket does, through `registerChange`.

## Test

`TestAbandonedBucketDeletionDoesNotUndoALaterSetting`.

## Cost

One round for each change of a setting.
