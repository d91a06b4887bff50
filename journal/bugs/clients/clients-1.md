# clients-1: `mc mv` deletes objects that were never copied

**Found by** an independent model that tested real clients.

**Symptom.** During `mc mv --recursive`, its node paused for 35 s. mc exited with 0, and up to 13 of 100 objects existed under neither name.

**Cause.** A copy that lasts 10 s has sent status 200, so its failure is an `Error` document in that response. minio-go 7.0.90 takes any
XML that it can decode for the result of a copy.

**Fix.** Such a document has a `LastModified` element that is not a time, which makes that decoder fail. Other clients ignore it.
Closing the connection instead is worse: the AWS CLI then exits with 0 ([clients-5](clients-5.md)).

**Tests.** `TestLateFailureIsTheDocumentThatClientsAreTestedWith` ties the node's output to a file. `TestClientsNoticeAFailureAfterTheStatusLine` (tag `clients`) sends that
file in answer to a copy, move or completion of each tested client, which must repeat the request, or fail and keep its source. The JavaScript SDK first failed it:
it detects the error only if the response ends exactly with `</Error>`, and the file has a final line feed. A node sends none.

The finder's script held in 3 of 3 runs.

**Cost.** None.
