# writes-1: `s3cmd del --recursive` reports refused deletes as done

**Found by** following a tester's lead.

**Symptom.** With a key that may not delete some or all of the objects, s3cmd 2.4 exited with 0.

**Cause.** As on S3, DeleteObjects reports each failure inside a 200. s3cmd never reads that body.

**Fix.** Its request fails with the status of the first key that failed. s3cmd sends no `User-Agent`, so a node recognizes it by that, two other headers and the first bytes of the document.
Failing every client's request if all keys are refused was rejected: it misses a partial refusal, and programs that read the errors would get an exception instead.

**Test.** `TestClientsReportARefusedDelete` (tag `clients`) runs six clients with a key that may delete one of two objects. It fails without the fix.

**Cost.** After a 503 for one key, s3cmd repeats the whole batch.
