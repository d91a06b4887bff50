# sequences-4: a backup that was refreshed in place after drive replacements is refused

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

Two drives of a 3+1 set were replaced between two refreshes that deleted no files. After a restore, both disks were refused. e9d423d opened them in one run.

## Cause

The guard of [operator-7](operator-7.md) orders two copies by their manifest numbers, which start again on a replaced drive.

## Fix

A clean stop writes the names in the index directory to `file-list`. Its name is fixed, so it belongs to the copy that was written last. Its checksum covers the manifest's tail, so any later open invalidates it. An open removes the unlisted files if the list is valid, all listed files exist, the markers show two copies, and neither [was opened in this directory](recheck-1.md).

## Rejected and failed attempts

Removing only the other copy's manifest marker leaves its journal files. Their segments look like entries after a lost link, or share a number with the real ones, and nothing in a segment names its index. Removing the guard would open the replaced drive's index on its successor's payloads.

## Tests

`TestBackupThatWasRefreshedAfterAReplacementOpens` fails without the fix. `TestOutdatedFileListSelectsNoCopy` covers a list from before a kill. The script held in 3 of 3 runs.

## Cost and limits

One unsynced file for each clean stop. A refresh after a kill has no valid list, which is [formats-2](../disks/formats-2.md).
