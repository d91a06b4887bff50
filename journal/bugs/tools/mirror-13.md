# `--delete` removed the only copy of a renamed file that still grew

**Found** by an independent model's test of 0.4.0.

**How it showed.** The new name was skipped, and the old one deleted, with status 0. The destination had neither for as long as the file grew.

**Cause.** A skipped file protected only the objects of its own sizes, and its older copy is smaller.

**Fix.** While a file, or an object that the destination lacks, is skipped, nothing is deleted, and the run warns. Protecting smaller files, or those of the same base name, would miss a database that shrinks, or a rename of the file itself.

**Cost and limits.** A file that never stops changing stops the deletes until it is excluded.

**Tests:** `TestSkippedFileKeepsItsFormerName`.
