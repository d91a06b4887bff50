# sequences-4: a backup that was refreshed in place after drive replacements is refused (open)

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

Two drives of a 3+1 set were replaced between two refreshes that deleted no files. After a restore, both disks were refused. e9d423d opened them in one run.

## Cause

The guard of [operator-7](operator-7.md) orders two copies by their manifest numbers, which start again on a replaced drive.

## Fix

None. The error and the manual now name the cause.

## Rejected and failed attempts

Both cases leave a directory whose last written copy has the lower manifest number, and in both Pebble would open the other copy's index. Removing the guard would bring back a silent wrong restore. A fix must select the last written copy's index, journal and payloads.

## Tests

The script `sequences/4`, which is expected to fail.

## Cost

The refusal changes no file.
