# A key that the destination rewrote replaced another key

**Found** by an independent model's test of 0.4.0.

**How it showed.** SeaweedFS stores `a\b` as `a/b`. The backup's `a/b` got the wrong bytes, and `--delete` removed the copy of `c\d` as an extra, with status 0.

**Cause.** The [earlier check](sync-rewritten-keys.md) knew one kind of rewritten name: an unclean path.

**Fix.** No list of names is needed any more. On a store without the block API, a listing must show each copy with its size and ETag. Before a new key is written to a destination that has objects, a HEAD must find nothing that a listing does not show. It also caught MinIO's `__XLDIR__`. Two attempts that failed are in [the decision](../../decisions/tools/sync-safety.md).

**Cost and limits.** On such a store: a HEAD for each new key, and a lookup for each copy or one more listing, whichever is fewer requests. If two keys collide in a first sync, the run fails, and the next repairs the valid one. An object that has a listed object as its ancestor is confirmed only by a HEAD.

**Tests:** `TestKeyThatTheDestinationStoresUnderAnotherNameFails`, `TestFileThatBecomesADirectoryIsCopiedToAStoreThatHidesKeysUnderAnObject`.
