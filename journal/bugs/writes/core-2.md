# core-2: an abandoned DeleteBucket discards a later upload

**Found by** an independent model that tested the core.

**Symptom.** A DeleteBucket timed out on a paused node, behind a load balancer that hides the close. An upload and its part were then acknowledged. The node resumed and deleted the bucket.

**Cause.** A later object makes the bucket not empty, and a later CreateBucket overtakes the deletion. An upload did neither.

**Fix.** The creation of an upload or a part is noted on the disks of its set, under a key of its bucket. After it has fenced a set, a deletion applies the test of I10 to that key.
Letting any open upload refuse a silent deletion would have been simpler, but a slow cluster could then never delete a bucket with a stale upload.

**Test.** `TestSilentBucketDeletionDiscardsNoLaterUpload` in `internal/store/object`.

The finder's script held in 3 of 3 runs.

**Cost.** One more round, without a sync, for each CreateMultipartUpload and part, and for each set in a DeleteBucket.
