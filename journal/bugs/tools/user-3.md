# `sync` and `--check` exited with 0 although linked files were missing

**Found** by an independent model's test of 0.4.0 (also mirror-6).

**How it showed.** Symbolic links gave a warning, and nothing in the summary. With `--include '*.bam'`, a linked directory did not even give that.

**Cause.** A skipped entry was no failure, and only its own name was matched against the patterns.

**Fix.** Such an entry fails. A link to a directory also fails if an `--include` may match under it, which its literal prefix decides. Following links would be a new feature, and could leave the tree.

**Cost and limits.** Jobs with links fail, and delete nothing, until those are excluded. Each link costs one more `stat`.

**Tests:** `TestSpecialFilesInTheSourceFailUnlessExcludedAndProtectTheirNames`, which replaces the test of the warning; `TestLinkToADirectoryFailsIfAPatternMaySelectANameInIt`.
