# Two wrong answers of conditional completions

An independent model found both by reading the code, before any release had conditional writes. Each needs a commit that reaches only some disks. Random faults on real processes showed neither.

## A repeat got 412 from its own object

**How it showed.** A CompleteMultipartUpload with `If-None-Match: *` failed after its commit had reached one disk. Its repeat got 412, although the key then had the object of that upload. A client concludes that another writer has won.

**Cause.** A repeat passes the slot of an interrupted completion with the same content without excluding it, because a late commit of that content is harmless to an unconditional write. A reader then confirmed the late commit, and that failed the repeat's condition. The check before a rejection began at the first slot that the request had not passed, and a request that had won a slot skipped the check.

**Fix.** Every rejection first resolves all slots of the upload (`confirmRejection`). That includes the request's own, so a summary now identifies a completion only under its own counter or that of a rewrite: two uploads of the same parts can have the same time.

**Tests.** `TestRepeatedCompletionRecognizesALateCommitOfItsUpload` and `TestCompletionThatLosesToTheSameContentIsRejected`.

## A rejected completion lost its upload

**How it showed.** A completion got 412 after its commit had been refused. The manual says that its upload is still in progress, but the next completion or abort got 404 `NoSuchUpload`, and the parts were deleted.

**Cause.** The disk that had accepted the commit kept its completion marker, which counts as proof that the upload may have taken effect.

**Fix.** The rejection proves the opposite, so the request deletes the marker before it answers.

**Test.** `TestCompletionThatLosesItsCommitLeavesItsUploadInProgress`.

## What remains (conditional-1)

An *unconditional* completion that a promise excludes has no source, and so no such proof. If a disk has accepted its commit, it gets 503 and its repeat 404 (`TestKnownBugExcludedCompletionEndsItsUpload`).
Counting the markers looked like a proof, because a confirmed version has more than `2P` of them. But a quorum can miss `P` of those while `P` more are still in flight. The count is sound only among the disks that have made the promise, which no read reports.
