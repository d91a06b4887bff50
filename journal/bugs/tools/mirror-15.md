# A backup to a directory lost directory markers

**Found** by an independent model's test of 0.4.0.

**How it showed.** The restored bucket lacked `run-42/`, because it also had `run-42/reads.bam`.

**Cause.** A directory with entries cannot say whether it was an object too.

**Fix.** It gets the extended attribute `user.shardwalk.marker`, which `--delete` removes again. A list in `.shardwalk` would be lost when the manual's verification removes the state. The first version lost the attribute of a copy that had waited for its name, which an existing test caught.

**Cost and limits.** One `getxattr` for each directory. File systems without attributes, and systems other than Linux, still lose such markers.

**Tests:** `TestRestoreHasTheMarkersOfDirectoriesWithEntries`. The older test of markers now runs without attributes.
