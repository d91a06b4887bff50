# A replacement did not wait for a blocked copy of its content

**Found** by an independent model that attacked the fixes of this release.

**How it showed.** `report` had moved to `archive/report`, where `archive` was a file. Another failure prevented the deletes, so that copy failed, but `report` had been replaced.

**Cause.** A staged copy that waits for a name counted as neither pending nor failed. I had seen that, and left it, because counting it as failed would prevent the delete that it waits for.

**Fix.** Such a replacement is postponed until the blocked copies are published or have failed. It still precedes every final delete.

A later tester showed that this missed two reports of one size (retests-1): a copy that had failed at its publication was known only by its size. It now has its digest, like any other failure.

**Cost and limits.** A grown file is not recognized there.

**Test:** `TestReplacementWaitsForABlockedCopyOfItsContent`.
