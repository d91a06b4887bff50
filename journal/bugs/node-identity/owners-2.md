# owners-2: an outdated or empty state directory hid the node's last one

**Found by** an independent model that tried to break the fixes of renames and state directories.

**Symptom.** A backup was restored under host names whose state directories were empty, or left by 0.3.0. A revoked key read and deleted again.

**Cause.** A node looked for a former directory only if its own did not exist.

**Fix.** A directory with the node's owner record and one of its mount records replaces one without an owner record. The replaced files go to a subdirectory `replaced-NAME`, which nothing reads.
If the disk paths differ too, the rule of [owners-1](owners-1.md) applies.

**Tests.** `TestDirectoryWithoutOwnerRecordDoesNotHideTheLastOne` fails without the fix. The scripts `owners/2` and `owners/2b` held in 3 of 3 runs.

**Cost.** None. **What remains.** The last directory has an owner record only after one start of this release.
