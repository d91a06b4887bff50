# placement-2: a backup that was refreshed in place is refused

Found by an independent model that tested the fixes of moves and restores.

**Symptom.** A backup was copied twice to one destination, and restored into empty directories. Every disk stayed offline.

**Cause.** The fix for [operator-7](operator-7.md) judged by file names, which are the same whichever copy was written last.

**Fix.** `manifest-tail` has a fixed name, so it belongs to the copy that was written last. The directory is refused only if that file names an older manifest than a marker does.

**Tests.** `TestBackupThatWasRefreshedInPlaceOpens` fails without the fix. The script, and that of operator-7, held in 3 of 3 runs.

**Cost and limits.** No release had the bug. The fix caused [recheck-1](recheck-1.md), and left [sequences-4](sequences-4.md).
