# readers-4: `diff --changed` omitted a key whose newest version had been removed

**Found** by an independent model's test. K4 is the same omission after an upload of over 30 s, and was found by reading.

**How it showed.** A job copied the version `corrupt`, which was then removed by its id. Both manifests had the same row, so the copy stayed wrong.

**Cause.** A promoted version keeps its time, from which its id is derived. No column of a listing changes.

**Fix.** A removal of a key's newest version already leaves a retired id. The block API's new operation `removals` returns those under a prefix, the scope record keeps them, and `--changed` adds each key whose removal is later than 30 s before `OLD` began. [The decision](../../decisions/tools/changes-between-manifests.md) has the other options.

**K4 did not reproduce.** Its script, readers-4b, held before this change too: an upload that ends late gets a time above that of the object or tombstone that it replaces. The row had outlived that rule. By reading, one case remains: the tombstone is purged before the slow upload ends, which then keeps its start time.

**Test.** `TestChangedListHasAKeyWhoseNewestVersionWasRemoved` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One more call at the end of each pass that writes a scope record, which in a versioned bucket scans every set once. An idle `ls` of 1,000 keys of an unversioned bucket took 25 ms before and after. The tools of 0.4.0 refuse a record with the new field.

**What remains.** Retired ids expire, and one reply has at most 8,192 of them or 512 KiB of keys (`TestKnownBugChangedListLacksRemovalsBeyondItsLimit`).
