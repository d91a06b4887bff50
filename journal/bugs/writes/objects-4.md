# objects-4: a rolling restart failed long uploads

Found by an independent model that tested objects.

**How it showed.** Every PUT that spanned the restarts of two nodes got 503, although at most P disks were absent at any time.

**Cause.** A disk that missed one block never rejoined the segment, so faults at different times added up. The segment was encoded again only at its end.

**Fix.** An upload that has fewer than k + P disks stops at the next stripe, encodes its bytes so far again on all reachable disks, and goes on in that segment. The stripes in flight may finish on k disks. If a disk that the re-encode needs is unreachable, it waits for up to 15 s.

**Tried and rejected.** Letting a disk rejoin with holes was rejected: with k = N - P, the stripes that it missed would not survive the next fault. A second segment was rejected, because each part of a multipart upload must be one.

**Tests.** `TestUploadOutlastsARollingRestart` and `TestReencodeWaitsForADiskThatItNeeds` fail without the fix. `TestUploadFailsSoonBeyondParity` checks that a real outage is still refused at once.

**On the real programs.** The script held in 3 of 3 runs. Under 82 kills, restarts and pauses in immediate succession, 1 of 505 large PUTs still got 503: two faults had hit before a quorum had stored any stripe. The first stripe now tolerates that too (`TestFirstStripeOutlastsTwoSuccessiveFaults`).

**Cost and limits.** The body is not read during a re-encode, and each further fault may cost another. The upload still fails if a second node goes down before the re-encode for the first has ended, and stays down for over 15 s.

That cannot be avoided with k = N - P. The stripes that the first node missed have k shards, and the second fault leaves k - 1. The client has sent those bytes, and cannot be asked for them again.
The alternatives are to keep a copy of each body on the gateway, or to write every large object with more parity and encode it again. The 503 loses nothing.
