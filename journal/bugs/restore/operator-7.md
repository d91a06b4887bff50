# operator-7: a backup over its original is silently not restored

Found by an independent model that tested the operator's tools.

**Symptom.** A backup was extracted into the existing directories. The cluster was healthy and served the later state, or lost objects whose payload file the extraction had truncated.

**Cause.** The later files have other names and stay, and Pebble opens the highest manifest marker.

**Fix.** A directory is refused unchanged if one manifest marker selects the manifest that `manifest-tail` names, and another a later one. No crash leaves that, so it also covers an original that an earlier release ran and that was killed. [recheck-1](recheck-1.md) has the checks for a copy that leaves the later tail. The manual now says to empty every directory.

**Rejected and failed tries.** Two stop markers alone also remain after one was briefly absent, and miss a killed original. Two manifest markers alone also remain after a crash in an open. The first try let the check for external changes watch the new file, and its rename took disks offline.

**Tests.** `TestBackupThatIsExtractedOverItsOriginalIsRefused` covers a stopped and a crashed original, and one of an earlier release. `TestBackupOverOtherFilesIsRefused` covers a killed one. The script held in 3 of 3 runs.

**Cost and limits.** One directory sync and two renames for each open. A backup of 0.1.0 or 0.2.0 over a disk that has only run that same release has no file that shows it, which is [formats-3](../disks/formats-3.md). The first version also refused a [refreshed backup](placement-2.md).
