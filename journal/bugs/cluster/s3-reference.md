# Answers that differed from S3's

Models that used the store through public clients reported five wrong answers. Each was one case of a kind, so a model then compared
every operation with botocore's service model, and the errors with the elements that S3 is known to send. No request was sent to S3 itself.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A Python reader that seeks to the end of an object took it for empty, with no error. | It reads the size from `ActualObjectSize` of the 416. Errors had only `Code`, `Message` and two elements for signatures. | An error carries a list of elements. The store's errors name the key, bucket or part, because a copy has two of each. | `testErrorElements` |
| `If-Match: W/"<etag>"` got 200. | One comparison served `If-Match` and `If-None-Match`. It also took `W/*` for the wildcard, and split ETags at a quoted comma. | RFC 9110's strong and weak comparisons, for a copy's source too. | `TestETagComparisons` |
| ListObjects had no `Owner`. | The first version followed ListObjectsV2. | It is always rendered. A V1 page of 1,000 keys of 100 bytes grew from 283 to 352 KB. With both builds running at once on four local nodes, it took 318 to 370 µs of CPU against 321 to 361. | `testResponseFields` |
| A read with `partNumber` had no checksum. | Completion kept only the object's checksum, and a 206 never had one. | Payload header format 3. | `testPartChecksums`, `TestPartChecksumsOfTheLargestHeader` |
| A PUT with `Pragma: no-cache` was stored with `Cache-Control: no-cache`. | `net/http` adds that header while it parses the request. | See below. | `testOnlySentHeadersAreStored` |
| `mc stat` printed "Anonymous: Enabled". | mc takes any error but `NoSuchBucketPolicy` for a policy, and the answer was 501. | One table of the settings that cannot be set. | `testUnsetSettings` |
| A POST form got 403, which blamed the credentials. | Its signature is in the body, so it failed as anonymous before the routing error was reported. | An unsigned request gets the 501 of its route. | `testUnsignedRequestsForMissingFeatures` |

The comparison also found that ListBuckets ignored `bucket-region` and lacked `BucketRegion`, that CopyObject lacked `ChecksumType`, that UploadPart
had one although a part has none, and that a 405 lacked `Allow`.

## Checksums of parts

| option | result |
| --- | --- |
| Compute it during the read | A HEAD would read up to 5 GiB, and the value would prove nothing about the upload. |
| Keep the records of the parts | A second record would have to follow the object through healing, moves and deletes. |
| Raw digests in the payload header (chosen) | A part takes 13 or 14 bytes there, and now 4 more with boto3's CRC32, or 8 with the AWS CLI's CRC64NVME. 10,000 parts with SHA-512 take 780 KB, below the 1 MiB of a payload frame. |

Every read of an object fetches its header, so a small range of an object with thousands of parts moves that much more between nodes.

## Pragma

A handler cannot see whether the client sent `Cache-Control: no-cache` or `net/http` added it, and there is no option.

- Dropping the pair would lose a header that a client did send. Browsers send both for `cache: "no-store"`.
- `SignedHeaders` decides it only for clients that sign the header, which presigned URLs do not.
- The listener already counts header lines, but cannot tell where a pipelined request starts.
- The added value is a string constant, and a parsed one is a copy. Comparing the address is exact and costs one map lookup, so that was chosen. If a
  release of Go interns header values, the test fails.

No other stored header is changed by `net/http`: the type is always set, so none is guessed, and the proxy's transport does not decompress.
Metadata in a presigned query was dropped silently if its name was no valid header name. That is now refused.

## Left as they are

- `partNumber` beyond the last part is 400 `InvalidPart`, as Ceph's s3-tests expect.
- Listings have no `ChecksumAlgorithm`. The index does not hold it, and it would lengthen every page of the main job.
- `?encryption` is 404. S3 reports AES256 for every bucket, which would be false here.

## The manual's remedies

It advised "compare checksums" for an overwrite of the same size. With a 9 MiB object from the AWS CLI, `rclone sync --checksum` kept the old content, in a bucket
and in a directory, and `rclone check` exited with 0. `rclone check --download` found it, and `rclone copy --ignore-times` repaired it. `aws s3 sync` to a
directory kept a file of 100 bytes that was overwritten 2 s later. With `--exact-timestamps` it fetched the file, and nothing on the next run.

## A second comparison

An independent model repeated it on a running cluster, and found four more differences.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| ListParts, copies and completions had `<ChecksumCRC32 xmlns="">`, which a parser with namespaces does not find. The SDKs ignore namespaces. | `encoding/xml` adds that to an element whose name is a value. | The element encodes itself. | `testResponseNamespaces` |
| A completion's `x-amz-checksum-type` replaced that of its upload. | The request's value was preferred. | 400 `BadDigest`, as the reference says. | `testCompletionKeepsTheChecksumOfItsUpload` |
| CreateMultipartUpload ignored a checksum type without an algorithm, and the object had no checksum. | The type was read only with an algorithm. | 400 `InvalidRequest`. | `testErrorElements` |
| `?attributes=true` returned the object, and `?uploadId=` with an id but no key a listing. | Only a parameter without a value counted as a subresource. | S3's remaining selectors of reads get 501 with any value. | `testErrorElements` |

It left `x-amz-sdk-checksum-algorithm` without a checksum accepted. The reference has 400, but such a request claims no value that could be wrong.
