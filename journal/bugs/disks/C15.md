# C15: a disk with two damaged identity files stayed offline

**Found by** the simulation, whose bit flips then spared one of the files (T10).

**Symptom.** The disk stayed offline until an operator emptied it, although its index and shards were intact.

**Cause.** Only the identity files were trusted to say that a directory is no disk of another cluster or a later release.

**Fix.** Two damaged files count like two deleted ones ([discards-5](discards-5.md)): the index names the cluster, the disk and the format version. If the index is damaged too, the disk is withheld until its set has a quorum. A file that states a later format version is still refused, and one that cannot be read keeps the disk offline.

**Tests.** `TestDamagedIdentityFilesAreRestoredFromTheIndex` and `TestDiskWithDamagedIdentityFilesAndIndexIsFaultedUntilItMayDiscard` fail without the fix. No script shows the bug.

**Cost.** Another cluster's drive that is mounted by mistake is healed like a blank one, if both its identity files and its index are damaged.
