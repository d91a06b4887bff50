# sectors-5: an existing read-only state directory counted as writable

**Found by** an independent model that tried to break the fix of [operations-1](../restore/operations-1.md).

**Symptom.** The node recorded no mount point, and later rebuilt an unmounted drive onto the parent file system.

**Cause.** Creating a directory that exists succeeds on a read-only file system.

**Fix.** An empty state directory without write access gives way to the cache directory. One with records does not: a root file system that has turned read-only must not make the node forget revoked keys.

**Test.** `TestOnlyAnEmptyReadOnlyStateDirectoryIsBypassed` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None is known.
