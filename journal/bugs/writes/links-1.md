# The enabling of versioning blocked its bucket, or failed within parity

Found by an independent model's test of the fix for [markers-1](markers-1.md), before any release. links-2 and links-4 are forms of it.

## How it showed

With one slow disk, or during an import, the enabling did not end, and the bucket's requests waited for 2 s again and again. On a gateway that missed one node, it got 503 after 25 s.

## Cause

The gateway synced all disks while the bucket's requests waited, and those abort an enabling after 2 s.

## Fix

Reads go on while the sets are settled, by their own nodes, and a slow disk need not catch up for it. [The decision](../../decisions/writes/enabling-and-failed-writes.md) has the steps and their numbers.

## Test

`TestReadsContinueDuringTheEnablingAndSeeItsEnd`, `TestEnablingSucceedsOnANodeThatMissesADisk` and `TestRepeatedEnablingRetiresNoDisk`. Only the script has the slow disk.

## Cost

The bucket's writes wait for the slow disk to store one fence. The first fix spared them that, and left a part of markers-1 open.
