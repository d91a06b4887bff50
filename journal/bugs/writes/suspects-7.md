# suspects-7: a contested key was unreadable without space for its reproposal

Found by an independent model that tested the suspected bugs. It was known as C11.

**How it showed.** One interrupted copy onto itself, full drives and one node down gave 503 for the key and its bucket's listing. Each attempt also took most of the reserve for repairs.

**Cause.** The reproposal had to encode the object again, and did not fit. A purge ends the promise without any space, but it waited for the absent disk until `retire_after`.

**Fix.** A disk refuses the blocks of a reproposal unless the whole file fits. It then reports for 20 s that it waits for a purge, so the set retires absent disks and purges early ([suspects-8](../disks/suspects-8.md)). The reader waits for that.

**Tried and rejected.** Linking the old shards without k + P of them is unsafe, as a reviewing model showed: the returning disk drops its shard of the old write, and one lost disk then destroys the object.

**Tests.** `TestContestedKeyIsReadableWithoutSpaceForItsReproposal` fails without the fix, for inline and large objects.

**On the real programs.** The script held in 8 of 9 runs, and the free space stayed at 24 MiB. In the other, a PUT of its set-up did not get the expected 507. An upload reported its last failure, even if an earlier one was a full disk; after that was corrected, 3 of 3 held.

**Cost and limits.** The first reads wait for the retirement and the purge, and a listing can time out meanwhile. With enough space, a page still waits for the encoding of a large object.

**An attempt at that wait.** A page needs no payload, so a trial let walks return the excluded version without a reproposal. `TestKnownBugPageWaitsForTheEncodingOfAContestedKey` then no longer showed its bug, but `TestPartialSelfCopyDoesNotUndoAnObservedWrite` failed: the absent disk's rewrite can undo what the page has shown. A decision without a payload would need each disk to keep the excluded version's shard beneath the rewrite, which that disk has already dropped. The code stays as it was.
