# operations-90: `--rejoined` and `--safe-to-stop` counted on disks that refuse commits

**Found by** a model that read the code, as a lead. A script then showed it on real processes.

**Symptom.** After growth, a node restarted while the set with hash 0 had no quorum. It was not ready, yet `--rejoined` approved it, and `--safe-to-stop` approved the next node of its set.
A rolling restart would so have ended the writes of a set that still worked.

**Cause.** Such a node's disks vote, but refuse commits until the placement table is confirmed (I17). Their status did not say so.

**Fix.** The status of a disk has `refuses_commits` and a detail, and neither check counts that disk.

**Tests.** `TestChecksDoNotCountOnADiskThatRefusesCommits` failed without the change of the checks. The script showed the bug in 2 of 2 runs before, and held in 3 of 3 afterwards.

**What remains.** The set's health and fault tolerance still count the disk, which serves reads.
