# durability-2: an unmount during an open made the node panic

**Found by** an independent model that tested the fixes for durability.

**Symptom.** A drive was unmounted for 1 s while its index opened, and a compaction divided by zero.

**Cause.** The last directory listing of `pebble.Open` failed, so Pebble released its file cache under a compaction that it had just started. The [earlier guard](transient-faults.md) hid that error only once a table had been created.

**Fix.** It does so from the first file that the open creates. The disk still fails, and is reopened.

**Test.** `TestFailedListingAtTheEndOfAnOpenFailsOnlyTheGuard` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None.
