# writes-2: samtools exits with 0 after a failed upload

**Found by** the test of [clients-1](clients-1.md).

**Symptom.** After a failed completion, samtools 1.16 aborted its upload, and exited with 0 without an object.

**Cause.** Against a mock, its exit status followed only from whether the abort got a response. It was 0 after 204 and after 503, whatever the completion's status, and 1 after a closed connection.
The first search had varied only the answer to the completion.

**Fix.** Nodes and proxies carry out an abort whose `User-Agent` is htslib's, and then announce a body that they do not send.

That was not enough: see [syncs-1](syncs-1.md).

**Test.** `TestClientsNoticeAFailureAfterTheStatusLine/samtools.sam` (tag `clients`) was an expected failure before.

**Cost.** That one response is not valid HTTP. A load balancer that reaches no node answers the abort itself, and samtools then still exits with 0.
