# An exact pass could lack an object whose deletion had begun

Found by an independent model, by reading, before any release had the code.

## How it showed

A key is written, and its deletion reaches one disk just before the last call of the [first read](../../../docs/reference/block-api.md#watches). That call names the key only as unstable. A GET can still return the object after it.
The second read gave the tombstone and no removed object, so the key was undecided and absent, although no key that exists at the final instant may be missing.

A history of writes alone cannot show this, because the deletion was called before the final instant. A renamed object was safe for the same reason: its new name already existed.

## Cause

`removed` had only objects that became stable after the cursor. The call that hid the object had moved the cursor past it.

## Fix

An entry also keeps the clock of the first tombstone after its last object. For a name that the cursor has as unstable, `removed` has an object that was the stable state at any clock since the cursor.
Other names keep the earlier rule, so that a repeated DELETE does not bring back an old object.

## Test

`TestWatchReportsTheRemovedObjectOfAnUnstableName`.
