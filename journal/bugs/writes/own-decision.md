# A completion was refused by its own decision

**Found** by the repeat of the [check of the promises](../../reviews/promises-0.4.0.md) on 5c6b52e0, twice in one history. That run was the first with all scenarios at once.

**How it showed.** The only CompleteMultipartUpload of an upload got `NoSuchUpload` after 10 to 13 s, and the upload had ended. Its key was written all the time, its node or its peers were paused, and the bucket's lifecycle rules changed every few seconds.

**Cause.** A delayed completion that another write has replaced needs no commit: its decision, without a version, completes the upload. The request then checks that the upload still exists. If new rules have fenced the generation, that read fails and the request starts over.
It took its own decision for another request's, ended the upload and gave the definite answer. The key had the later write's object, as after a success, so no data was lost. The history does not show the fence; the test reproduces the answer by this path.

**Wrong guess:** that the end of the upload was fenced after a successful commit. That write carries no generation.

**Fix.** A proposal without a version whose outcome is unknown counts like a commit that may have counted, so the answer is 503. An earlier fix covered only commits.

**Test:** `TestCompletionIsNotRefusedByItsOwnDecision`.
