# A stale bucket record gave 403 for an ordinary delete

Found by an independent model's test of 0.4.0. Also filed as access-6.

## How it showed

A versioned bucket was created again without versioning. On a node that had cached the old one, `DELETE ?versionId=null` with a `--read-write` key got 403 for as long as it was tried.

## Cause

The permission was checked against the cached bucket before any disk was asked, and only a disk's fence invalidates that cache.

## Fix

The first read of the head precedes the check. The removal's first step uses that read.

## Test

`TestRemovalIsNotAuthorizedForAStaleBucket`.

## Cost

A refused removal costs one read.
