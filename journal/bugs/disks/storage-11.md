# storage-11: a drive that was unmounted during an open was rebuilt on the parent file system

**Found by** an independent model that tested storage.

**Symptom.** A drive was unmounted after the node had read its identity. The node created a new index in the bare mount point, healed it, and recorded the wrong mount point.

**Cause.** The mount was checked only before the open. A missing index then counted as a blank disk, and `MkdirAll` created whatever was missing.

**Fix.** The open verifies that the path still leads to the same identity file before it creates an index, after Pebble has opened, and before it reports any failure. The mount point is recorded only for a verified directory. `drive.FS.MkdirAll` never creates the disk directory itself. An identity that was written to a bare mount point is removed again.

**Tests.** `TestUnmountAtEachOperationOfAnOpenCreatesNothing`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** A few `stat` calls for each open.
