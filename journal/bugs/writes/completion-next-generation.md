# A completion that may have counted got 404

Found by an independent model, in the recorded history of a real cluster, before any release had lifecycle rules.

## How it showed

The first and only CompleteMultipartUpload of an upload got 404 `NoSuchUpload`, while other clients wrote its key conditionally and the bucket's lifecycle rules were changed every few seconds.

## Cause

A completion whose commit has reached some disks answers 503 if its upload has ended, because it may have taken effect. A change of the rules fences the bucket's generation, and the request then starts over under the next one.
That attempt did not know of the earlier commit, and gave the definite answer. The history does not show the fence itself; the test below reproduces the answer by this path.

## Fix

The request remembers a commit across generations. The other writes need no change: after a commit, `Write.Retry` keeps the class of the first error, and a request does not start over after that class.

## Test

`TestCompletionThatMayHaveCountedIsNotRefusedInTheNextGeneration`.
