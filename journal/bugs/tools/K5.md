# Listings that were not exact deleted the only copy of a renamed object

**Found** in the review of 0.4.0, whose manual admitted it.

**How it showed.** An object that was renamed during each of 3 to 10 listings was deleted under its old name.

**Cause.** After the last listing the run deleted, whatever that had seen. One without a copy counted as quiet, even if directories had changed.

**Fix.** A delete needs a conclusive listing, or two runs that both missed the name in every listing. For a directory, equal change times in two walks prove that the second is a snapshot. A bucket with the block API needs an exact listing. **It is not closed for another store:** an object that every listing misses looks exactly like a deleted one, and S3 has no request that tells them apart. See [the decision](../../decisions/tools/sync-safety.md).

**Cost and limits.** From a source that is always busy and never exact, deletes are one run late. That fallback is a matter of probability, and no proof.

**Tests:** `TestListingsOfABusySourceDeleteNothingBeforeTheNextRun`, `TestFileThatEachWalkMissesIsNotDeleted`, `TestInexactListingsOfAStoreWithTheBlockAPIDeleteNothingInOneRun`. `TestObjectThatVanishesBeforeItsCopyKeepsThoseOfItsSize` had expected a delete in the first such run, and now expects it in the second.
