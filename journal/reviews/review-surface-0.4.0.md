# Review of CORS, bucket settings, S3's responses and the token lifetime

An independent model read the code and the manual, and then tested local clusters of 4 to 12 nodes.

## Found and fixed

- [An abandoned PutBucketCors through a proxy](../bugs/writes/proxied-setting.md) could reach a later bucket.
- [Large bucket records](../bugs/writes/large-record-values.md) kept a restarted node from catching up, and a set from being recovered.
- [Four more responses](../bugs/cluster/s3-reference.md#a-second-comparison) differed from S3's.

## What held

| test | result |
| --- | --- |
| The operations of botocore's model, each with its required parameters; five were not sent this way | Each answered as the manual says. No missing one got 403 or 200. |
| Writes, conditional writes, copies and errors with `Origin`, on a node and through a proxy | All had the rule's headers. A POST form of up to 30 MB got 501. |
| Six clients changed rules through a proxy while one or two of eight nodes were paused in turn | Of 66,882 preflights, none had rules older than an acknowledged change. 949 got 503. |
| All disks of a set destroyed, then `recover` | Set rules and deleted rules both stayed so. |
| 1,201 buckets with rules of about 60 KB, one of them changed over 1,100 times, then `dev add` | The move finished. ListBuckets took 0.6 to 0.7 s, and HeadBucket under 15 ms. 78 of 1,200 changes from 40 threads got 503 `SlowDown`. |
| Data of 0.3.2 | Its token worked. Its multipart object has no checksums of parts, and its unfinished upload had them once completed. |
| `Pragma: no-cache` and 416, on a node and through a proxy; `mc stat`, `mc cors`, s3cmd's `info`, `setcors`, `cp`, `mv` and `modify` through a proxy | As documented. |
| `listing.token_lifetime` of `"7d"`, `3600`, `"1m"` and `"0s"` | Each is refused with its line and the reason. |

The existing test in Chromium passes. Not tested: an object with 10,000 parts, and a token's expiry by a real clock.

## Changed tests

Each replacement is as strict as its predecessor.

| test | change |
| --- | --- |
| `testBadRequests`, `TestDeleteWithAnUnknownParameterIsLogged` | Reads of `?versioning`, `?object-lock` and `?acl` are now served. Their writes and an unknown subresource replace them. |
| `TestMismatchNamesTheRemovedHeader` | It reads the same values from the list of elements, and checks one more. |
| `TestDecode`, `TestAbandonedRequestDoesNotUndoALaterOne` | A renamed constant, more cases, and a shared fixture. |
| The script clients-8 | It sets a lifetime of an hour, which is the remedy. With the default the sync still fails, as the manual says. |
