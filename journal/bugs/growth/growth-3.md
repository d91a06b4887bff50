# growth-3: `status`, `top` and `disk` panicked after a gateway was added with drives

Found by an independent model that tested growth.

## How it showed

Nodes that still had the old cluster file answered with EOF, and logged an index out of range.

## Cause

`GetNode` preferred the file's entry of the same name, which had no disks.

## Fix

An entry with fewer disks than the placement table's is outdated, and the table's description is used. `buildStatus` also checks the index, which covers a gateway that was moved to the front of the file.

## Tests

`TestClusterFileAgainstThePlacementTable`, case "former gateway". It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

None.
