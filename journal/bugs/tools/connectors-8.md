# connectors-8: an overlapping run emptied a published manifest

Found by an independent model that tested the connectors.

## How it showed

A second `ls --output` opened `FILE.partial`, and got its lock after the first run had renamed it. It then truncated `FILE`.

## Cause

Nothing checked that the locked file still had its name.

## Fix

`lockPartialFile` checks that. `Discard` removes only a file that still has its name, and `Publish` removes the checkpoint before the rename, because both names may belong to the next run afterwards. The pid file is never renamed or removed, so it has no such race.

## Tests

`TestOverlappingRunsLeaveEachOthersFiles`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

One more directory sync for each output.
