# objects-1: an abandoned PUT lands in a bucket that was created again

**Found by** an independent model that tested objects.

**Symptom.** A PUT timed out on a paused node, behind a load balancer that hides the close. The client repeated it, deleted the key and the bucket, and created the
bucket again. When the node resumed, the key appeared in the new bucket.

**Cause.** The disks track a key's latest write under its bucket id. The abandoned PUT resolved the name to the new id, under which the key had never been written.

**Fix.** A creation that gives a name a new id is recorded like a write. Once a PUT or copy has read its body, `ConfirmIncarnation` applies the test of I10 against that
record. A cache entry that is older than the request proves the same without a round. The prototype checked before the body, where a probe of the client would
have sent response bytes in the middle of an upload.

**Test.** `TestSilentPutIsRefusedOnlyInALaterBucket` in `internal/store/object`, for inline and streamed bodies, with a stale and an empty bucket cache. It fails without the fix.

The finder's script held in 3 of 3 runs.

**Cost.** One more round for a PUT that fills its gateway's bucket cache.
