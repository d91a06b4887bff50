# check-kept-objects: a check without deletes called equal objects different

**Found by** the [final review of listings and sync](../../reviews/review-final-listing-and-sync-0.4.0.md), on a real cluster, before `sync` was released.

**Symptom.** During the listing of `sync --check --delete=false`, 3,000 keys were written. It reported 47 equal objects and 26 missing ones as different.

**Cause.** Without deletes, the plan only counts the objects that the source lacks. So one such object made the destination's state unknown for every key that was created during the listing.
Those keys shared the limit of 1,000 lookups with all other written keys, and counted as different beyond it.

**Fix.** The plan has a set of the hashes of those names, in 512 KiB. Only a key in that set is unknown, and unknown keys have their own 1,000 lookups.
A table of the names would be exact, but could take 4 GB of `TMPDIR` for 40 million keys. With millions of kept objects the set fills up, and the [limit](../../../docs/reference/sync-rules.md#a-run) applies again.

**Test.** `TestKeptObjectIsLookedUpAfterManyWrittenKeys`.
