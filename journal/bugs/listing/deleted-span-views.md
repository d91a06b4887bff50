# deleted-span-views: a walk could skip an object that a conditional write had just replaced

**Found by** the [final review of listings and sync](../../reviews/review-final-listing-and-sync-0.4.0.md), by reading, before the code was released. No cluster has shown it.

**Symptom.** In a deleted prefix, a DELETE loses to a conditional PUT and gets 503, but write-backs spread its tombstone. A listing can then lack the key, although it has had an object all the time.

**Cause.** A disk answers `FindsDeletedSpan` from two views: first its digests, and then the first range of its index. It took all contested keys from the second.
If the PUT committed in between, the digests still had the tombstone, and the key was no longer contested. That had to happen on each answering disk with the promise and the tombstone.

**Fix.** Each part of the answer has the contested keys of its own view. The other scans read one view.

**Tests.** `TestDeletedSpanReportsAKeyThatWasContestedInItsDigests` commits between the two reads. `TestWalksDoNotSkipATombstoneThatAPromiseExcludes` covers the walker's use of the contested keys.
