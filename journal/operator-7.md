# operator-7: a backup over its original is silently not restored

Found by an independent model that tested the operator's tools.

**Symptom.** A backup was extracted into the existing directories. The cluster was healthy and served the later state, or lost objects whose payload file the extraction had truncated.

**Cause.** The later files have other names and stay, and Pebble opens the highest manifest marker.

**Fix.** After each open, an empty file records the lowest manifest marker that durably remains. A lower one can only come from a copy, so the directory is refused unchanged. Without that file, two manifest markers together with two stop markers show the same. The manual now says to empty every directory.

**Rejected and failed tries.** Two stop markers alone also remain after one was briefly absent, and miss a killed original. Two manifest markers alone also remain after a crash in an open. The first try let the check for external changes watch the new file, and its rename took disks offline.

**Tests.** `TestBackupThatIsExtractedOverItsOriginalIsRefused` covers a stopped and a crashed original, and one of an earlier release. The script held in 3 of 3 runs.

**Cost and limits.** One directory sync and one rename for each open. An original that only ran an earlier release and was killed is not recognized. The first version also refused a [refreshed backup](placement-2.md).
