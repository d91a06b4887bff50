# A `chmod` that changed nothing made `sync` skip a file with status 0

**Found** by an independent model's test of 0.4.0.

**How it showed.** A periodic `chmod -R` interrupted three uploads, and the file was skipped as changing.

**Cause.** A new change time counted as a change of the file.

**Fix.** A file is skipped only if its size or modification time has changed. Otherwise it fails, with the cause. Finishing the copy was rejected: a writer that restores the modification time looks the same, and a torn copy would replace a good one.

**Cost and limits.** The file is still not copied while the `chmod` recurs.

**Tests:** `TestFileWhoseChangeTimeAloneKeepsChangingFails`.
