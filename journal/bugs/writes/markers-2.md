# An abandoned PUT took effect after a conditional DELETE got 204

Found by an independent model's test of 0.4.0.

## How it showed

`PUT If-None-Match: *` timed out at a paused node. The client cleaned up with `DELETE If-Match`, and got 204. When the node resumed, 10 of 10 keys existed.

## Cause

A conditional delete of an absent key only read it.

## Fix

It writes a tombstone under the condition that the key is absent, and no marker. If the key has appeared meanwhile, it checks the client's condition again.

Registering the request with the disks would have been enough for the script. It would not stop a PUT that had passed its checks before the pause, so the test has both cases.

## Test

`TestAbandonedWriteDoesNotFollowAConditionalDeleteOfTheAbsentKey`.

## Cost

Such a delete costs a conditional write instead of a read, and can get 409 like one.
