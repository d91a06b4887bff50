# `sync` overwrote and deleted other objects on a store that rewrites keys

Found by an independent model, with awkward keys against MinIO.

MinIO accepts a PUT of `/a` and stores it as `a`. A sync to it exited with 0, although `/a` was missing and `a` had the wrong bytes. If `/a` was deleted in the source
during an exact listing, the HEAD of `/a` found `a`, and `--delete` removed that. The cause: a successful request was taken as proof that the store has the key.

Now, on a store without the block API, a key that is no clean relative path exists only if a listing shows it too. A copy checks that before it writes, and again afterwards.
Other keys cost no further request. If both keys are new, `a` can still get the wrong bytes; that run fails, and the next one repairs it.

| Option | Verdict |
| --- | --- |
| Refuse such keys on every other store | Amazon S3 holds them. |
| Confirm with a listing of one key | It passed the mock and failed on MinIO, which answers `max-keys=1` by a lookup and repeats the requested spelling. |
| Confirm with a listing of two keys | Chosen. |

Tests: `TestKeyThatTheDestinationRewritesFailsAndOverwritesNothing`, `TestDeleteOfAKeyThatTheDestinationRewritesSparesTheOtherKey`, and `TestClientMovingInFromMinIO`.
