# leads-9: small deviations of the S3 API

Also clients-4, clients-9, S4, W8 and X2. The fifth find of leads-9 is in [clients-3](../clients/clients-3.md).

**Found by** independent models that followed leads and tested real clients. S4, W8 and X2 come from the project's own reviews.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| leads-9 | An empty last part had a `Content-Range` that ended before its start. | No range can describe it. | 416 | `TestS3EdgeCases` |
| leads-9 | A condition with the date `3 Jan 2015` was ignored, and the copy happened. | Only HTTP's three formats were parsed. | RFC 1123 dates are accepted. | `testBadRequests` |
| leads-9 | A copy to an empty key created a bucket. | CreateBucket ignored the copy source. | 400 `InvalidRequest` | `testBadRequests` |
| leads-9 | A DELETE with an unknown parameter was not logged. | The operation was recorded only if routing succeeded. | The matched route decides. | `TestDeleteWithAnUnknownParameterIsLogged` |
| clients-4 | ListMultipartUploads echoed bytes that are not UTF-8. | It lacked the checks of ListObjects. | It shares them. | `TestS3EdgeCases`, `testBadRequests` |
| clients-9 | A client that decodes the `Prefix` of a V1 page ended its pass early. | The prefix was not encoded, because boto3 does not decode it. | One with `+` or `%` is encoded. | `TestS3EdgeCases` |
| S4 | A presigned PUT with the CRC32 of an empty body accepted any content. | The JavaScript SDK adds that value by itself. | It is ignored only beside `x-amz-sdk-checksum-algorithm`, which that SDK adds with it. | `testPresignedEmptyChecksum` |
| W8 | A write that raced with DeleteBucket got "too few disks answered". | A commit that some disks had fenced had no message of its own. | It names DeleteBucket. | `TestPartlyFencedCommitDoesNotBlameTheDisks` |
| X2 | A part copy beyond its source got `InvalidArgument`. | Wrong code. | 400 `InvalidRange` | `TestS3EdgeCases` |
| X2 | A `--no-delete` key emptied an object, and nothing was logged. | Only deletes were. | Its overwrites are logged. Logging all of its writes would flood the log during an import. | `TestS3OverwriteByAKeyThatMustNotDeleteIsLogged` |

The scripts of leads-9, clients-4 and clients-9 held in 3 of 3 runs.

**Cost.** A `--no-delete` key's writes take one more read. boto3 shows a V1 `Prefix` with `+` or `%` in its encoded form.
