# formats-2: a backup that was refreshed after a replacement and a kill does not restore

The rest of [sequences-4](../restore/sequences-4.md). The developers found its second and third form by reading.

**Symptom.** Two drives of a 3+1 set were replaced, and the backup was refreshed in place after a kill. After the restore, both disks were refused. If the new drives had had as many boots as the old ones, they were withheld for a "damaged" journal instead. And while `manifest-tail` was unreadable, such a directory passed every check, even after a clean stop, because the file list's checksum covers that file.

**Cause.** A kill leaves no file list, so the replaced drive's marker and journal segments stayed.

**Fix.** The open derives what is foreign. `manifest-tail` names the manifest of the last copy. A read-only open of that index yields its checkpoint, which names a segment by its seed. From there, a segment is the journal's own if a link leads to it and its base sequence number is that of the entry before it. All other segments and markers are removed. The directory is refused if two segments fit, or if it certainly has two copies and `manifest-tail` cannot be read. The refusal ends with that fault.

**Rejected.** A journal id in each header does not tell apart two histories of one journal, as after a restore. A list that is kept current would add a sync, which can fail, to the committer.

**Failed try.** The first version kept the replaced drive's `min-marker-N`. After a crash in the next open, that refused the directory, as the crash test showed.

**Tests.** `TestBackupThatWasRefreshedAfterAReplacementAndAKillOpens`, `TestSelectionOfTheLastCopySurvivesACrashAtEveryOperation` and `TestTwoCopiesAreRefusedWhileTheManifestTailIsUnreadable` fail without the fix. The script held in 3 of 3 runs, and in one with `--same-age`.

**Cost and limits.** Such an open reads the whole journal once. A backup that only earlier releases have written is still refused or withheld, because nothing in it tells a refresh from an [extraction over later files](../restore/operator-7.md): `TestKnownBugBackupOfAnEarlierReleaseRefreshedAfterAReplacementIsRefused`.
