# admin-6: an added node with many drives cannot start

**Found by** an independent model that tested the operator's tools.

**Symptom.** At a set size of 4, an added node with 24 drives panicked at each start. With 36, `cluster add` was refused with "index is corrupt".

**Cause.** Memtable sizes are staggered by the disk's index in its set. The root directories of an added node have the drive's number there, and the size underflowed.

**Fix.** The stagger takes the index modulo the set size.

**Test.** `TestAddedNodeMayHaveManyDrives` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None.
