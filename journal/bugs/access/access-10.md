# access-10: a revoked key's writes commit after a node's pause

**Found by** an independent model's test of 0.4.0.

**Symptom.** PUTs that were absent 15 s after the revocation got 200 when their node resumed.

**Cause.** The last check of the key was at the end of the body. Deletes, completions and bucket changes had none. A key lookup that was paused after its read also returned that old result.

**Fix.** The register calls the request's check last before it sends a commit, in each attempt ([decision](../../decisions/cluster/commit-authorization.md)). A lookup repeats a read that has expired.

**Test.** `TestNoWritePathCommitsAfterItsAuthorizationEnds`, `TestRepeatedCommitIsAuthorizedAgain`, `TestCommitCheckRefusesOnlyARequestWithoutAnEffect` and `TestLookupThatIsPausedAfterItsReadSeesARevocation` fail without it. The finder's script held in 9 of 9 runs.

**Cost.** One reading of the clock for each commit. A refused write leaves its prepares to the orphan clean-up.

**What remains.** A commit that passed its check while the key was valid can still be delayed on its way to the disks, as by a pause within the batch delay of up to 4 ms.

**A deadline that the disks check would not end that,** so it was examined again and not built. The script access-10b lets one disk accept a commit while the key is valid, and then cuts it off. In 3 of 3 runs, four objects appeared over 15 s after the revocation, and none did in its control. Each had met any possible deadline. A paused node that has a disk in the set is the same case: it can stop between its own disk's check and the sync. [The decision](../../decisions/cluster/commit-authorization.md) has the other options.
