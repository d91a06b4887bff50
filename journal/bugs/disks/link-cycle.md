# A cycle of links overflowed a node's stack

Found by a random schedule of the simulation with versions, before any release had recorded links.

## How it showed

The test process died of a stack overflow in `checkPayload`, which alternated between the key of a head and that of its entry.

## Cause

The check of a dropped payload followed its links recursively, and assumed that they form no cycle. Which sequence of writes had closed the cycle in that schedule was not traced; [a rebuild of twins can](../growth/records-1.md).

## Fix

`checkLinkTargets` follows the links in a loop, and checks each write once.

## Test

`TestDamageCheckEndsAtACycleOfLinks`, which overflows the stack without the fix.

## Cost

None.
