# K3: `diff` omitted a deletion if `OLD` had lost its scope record

**Found** by a model that reviewed the exact pass.

**How it showed.** After `mv current.txt previous.txt`, `diff` exited with 0 and omitted the deletion of a key that had been created during that pass. The script is pages-2b.

**Cause.** Such a key is only in the hidden scope file. Without it, `diff` only warned, because a manifest of another tool has none either.

**Fix.** `diff` fails if it can show that changes are lost. Either the record counts changes that the file lacks, or a scope file beside `OLD` or `NEW` has the digests of these rows. A scope file that replaces one with changes keeps its digests. [The decision](../../decisions/tools/changes-between-manifests.md) says why it does not fail for every missing record.

**Test.** `TestManifestThatWasRenamedWithoutItsChangesIsDetected` and `TestManifestThatNeedsNoChangesMayBeRenamed`. The script failed before the fix, and held in 3 of 3 runs.

**Cost.** A job that renames only the rows now fails after each pass with changes. Without a record, `diff` reads the first line of each scope file in two directories.

**What remains.** A manifest that is taken to a directory without such a file, or saved again without Parquet's metadata, equals one of another tool (`TestKnownBugManifestThatIsMovedAwayFromItsRecordHidesADeletion`).

Later changes: [settlements-3](settlements-3.md), and [settlements-6](settlements-6.md), which replaced the field `applied`.
