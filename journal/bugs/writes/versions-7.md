# Two removals left a key with neither an object nor a marker

Found by an independent model's test of 0.4.0. markers-4 is the same state, from the expiry of an older marker.

## How it showed

Both markers of a key were removed, and the gateway of one paused. Or an older marker expired while a client removed the object above it. The key then had versions, answered 404, and had no marker for `undelete` to find.

## Cause

One removal relied on a marker as the key's newest entry, while the other's tombstone of that marker was on its way or on a minority. Only a further step of the other would have promoted the object.

## Fix

Every removal of a marker is [announced](../../decisions/writes/announcements.md), and a removal that replaces the head decides the announcements before it chooses the successor.

Keys that 0.4.0 has left in this state open unchanged. Any write of the key, or any removal by id, repairs them.

## Test

`TestInterleavedVersionOperationsDoNotChangeLaterHistory`.

## Cost

At 6+2, the removal of an older marker takes 78 calls instead of 34, and that of the newest 150 instead of 106. Both queue for the key's lock.
