# An abandoned write replaced a later removal by id

Found by an independent model's test of 0.4.0. Also filed as versions-6.

## How it showed

A PUT or DELETE timed out at a paused node behind HAProxy. The client rolled the key back by removing its newest version. When the node resumed, the old write committed, for 10 of 10 keys.

## Cause

A removal had no request id, so the disks did not count it in the idle time of its key.

## Fix

A client's removal of the newest version registers its beginning, and still does not check its own client. It registers its real age, or a batch would overtake itself. An expiry of a version registers nothing.

## Test

`TestAbandonedWriteDoesNotReplaceALaterRemoval`.

## Cost

A write that is delayed by 500 ms gets 503 if such a removal has begun since.
