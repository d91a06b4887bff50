# A self-copy of the version `null` undid a concurrent write

Found by an independent model's test of 0.4.0. Also filed as versions-5.

## How it showed

Without any fault, a copy of `KEY?versionId=null` onto itself in an unversioned bucket replaced a concurrent PUT, or revived a deleted key, in 31 to 44 of 60 races. UploadPartCopy did the same.

## Cause

Only a source without an id was a rewrite. In an unversioned bucket, `null` names the current object.

## Fix

There, `null` means no id. A read confirms the cached generation of the bucket before the copy counts as one of a named version.

## Test

`TestSelfCopyOfTheNullVersionDoesNotUndoAWrite` and `TestMultipartSelfCopyOfTheNullVersionDoesNotUndoAWrite`.

## Cost

One read for a self-copy of `null` in a versioned bucket.
