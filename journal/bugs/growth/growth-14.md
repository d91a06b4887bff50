# growth-14: a move deletes the parity shards of a download in progress

**Found by** an independent model that tested growth.

**Symptom.** A slow download began just before a move ended. When one old node was then killed, it was aborted at 36 of 67 MB.

**Cause.** An old disk was kept only for 20 s after a call for one of its shard files. A download first calls its parity disks after 5 s.

**Fix.** The seal of a disk with shard files counts as such a call. No download of the parent begins later, so each has 20 s for its
first call. The same time protects the files of a sibling's keys after a split.

**Test.** `TestMoveKeepsTheParityOfADownload` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A move of large objects ends at least 20 s after its last switch.

**Second fix.** An old node that restarts after the move no longer serves those files, so two restarts in turn still ended a download. A download now renews its lease on the key's new set too,
and reads from there once the old set fails. `TestDownloadFollowsAMove` was an expected failure before.
