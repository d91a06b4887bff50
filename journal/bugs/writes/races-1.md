# An abandoned removal of `null` destroyed a later PUT

Found by an independent model's test of 0.4.0. Also filed as versions-2 and access-5.

## How it showed

A client deleted with `versionId=null` in an unversioned bucket, timed out at a paused node, wrote the key again and enabled versioning. When the node resumed, 10 of 10 keys had no object and no version.

## Cause

The fenced delete started over as a removal by id, which checks no client because ids are never reused. But every write before the enabling has the id `null`, also in a bucket that was created again.

## Fix

The enabling registers its end with the disks, and a removal of `null` is refused if that may be after its client gave up (`bucket.ConfirmVersioning`). A node that has known the bucket as versioned for long enough asks no disk.

The prototype checked the removal against the writers of its key instead. Those cannot have the id `null`, and it refused 13 and 22 of 3,000 removals beside them. This form refused none of 3,000, in each of six runs. [The decision](../../decisions/writes/request-identity.md) has the options.

## Test

`TestAbandonedRemovalOfTheNullVersionSparesALaterWrite`, and for the prototype's refusals `TestSlowRemovalOfTheNullVersionIsNotOvertaken`.

## Cost

One round in the enabling. One round for a removal of `null` through a proxy, or on a node that has just read the bucket.
