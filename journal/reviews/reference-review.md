# Review against the S3 reference and Pebble's source

**Problem.** The tests share their authors' assumptions. A model that wrote none of the code read `disk`, `sigv4`, `s3api`, the
multipart code and the admin routes against Pebble v2.1.7's source, botocore's S3 model and RFC 9110, and then probed a default
`dev` cluster (4 nodes, 6+2, tmpfs, 4 cores). No request was sent to AWS, so its behaviour comes from documents and reports.

## Pebble

| Assumption | Finding | Fix and test |
| --- | --- | --- |
| Damage in a table is reported as an error. | This format's footer has no checksum. One flipped bit turns version 4 (rows) into 5 (columns), and `sstable.NewReader` panics, which would end the node at every start. The damage tests missed it: they run on `MemFS`, which gets columnar blocks, whereas a real disk gets rows. | Each table is opened once under `recover` first. `TestDamagedRowTableIsDetectedOrHarmless` flips every footer bit on a real file system. In a cluster, the damaged disk rejoined as if blank and healed. |
| `OpenReadWrite` creates atomically. | `MemFS` looks up and then creates, so concurrent first blocks could replace each other's file. The kernel's `O_CREAT` is atomic, so only tests and the simulation were affected. | A write's opens are serialized. `TestConcurrentFirstBlocksShareOneFile`. |

Comparing the footer with the expected version would have been cheaper, but a later change of the table format would then discard
every index of a cluster at once.

The second row is the rare failure of `TestCorruptShardsAreReportedAndRebuilt`. The first guess, that the corrupt disk was outside
the read's quorum, was wrong. A log line showed `k = 5` with every disk healthy: the lost file had forced a re-encode, so three
corrupt shards were survivable. Three of four loops of the test failed before the fix, and none of 1,200 runs after it.

These assumptions hold:

- The scheduler whose name ends in `ForTest` is the default one without its ticker. Each finished compaction grants the next, so the
  ticker matters only when the allowed concurrency rises. The concurrency is now pinned to 1.
- A batch may be reset after `Apply`, also a large one that became a flushable. Sets and `SingleDelete`s of a prepare alternate.
- `Open` flushes the replayed WAL, so data that only the page cache held after a failed sync becomes durable before it is served.
- An iterator's error is read before each further seek, or from `Close`. `Fatalf` fails the guard, which every commit and read checks.
- The key filter has no false negatives: a build starts between batches, later keys are added to both filters, and a failed scan is
  never adopted.

## S3

The tests are in `internal/e2e/s3_reference_test.go` and `testBadRequests`.

| Request | Before | Now |
| --- | --- | --- |
| PUT with neither `Content-Length` nor chunking | 200, and the object was **emptied** | 411 |
| A parameter with a raw `;`, which `url.URL.Query` omits | It could be **added to a Version 2 URL without being signed**; valid presigned URLs failed; an admin request lost it, so `scrub?node=a;b` named no node | One parser for signing, S3 and admin routes |
| `x-amz-decoded-content-length` without a streaming payload hash | The framing would be stored as content | 400 |
| `x-amz-expected-bucket-owner` of another account | Ignored, also on DELETE | 403 |
| A part without the upload's checksum algorithm | Accepted, and the completion then failed | Computed if absent; another algorithm is refused at once |
| Presigned PUT with the empty body's CRC32, as the JavaScript SDK makes it | Verified against the real body | Ignored. Reports disagree on what AWS does; any other value is still verified |
| SHA512, MD5, XXHASH64, XXHASH3, XXHASH128 | 501 | Verified and stored |
| `Range: bytes=-8` of an empty object | 416 | 200 |
| V1 listing with a control character in the prefix and `encoding-type=url` | boto3 could not parse the echoed `Prefix` | That prefix is encoded |
| An empty `marker`, `start-after` or `response-*` that the operation does not use | 501, as for a subresource | Ignored |
| 304; HeadBucket | No `Cache-Control`; no region | Both sent |

After the fixes, 150 random listings of odd keys matched a sorted set in each of V1, V2 and `?versions`, and every key survived a
copy and both kinds of presigned URL. A restricted key was refused on split points, copy sources, part copies, profiles and admin
routes. The AWS CLI and mc round-tripped a tree of 29 odd files. rclone, s5cmd and s3cmd skipped or renamed a few on the client side
(Unicode normalization, control characters, a long temporary name).

## Left as it is

- **Milliseconds in listings.** S3 lists whole seconds, and `aws s3 sync --exact-timestamps` depends on that: here it downloaded all
  29 files again. Rounding down would upload again each file written in the second of its upload; rounding up would silently miss a
  change in that second. Default syncs matter more, so this is documented instead.
- `Content-Encoding: aws-chunked` alone is stripped and does not select framing, because clients copy it between objects.
- DeleteObjects refuses a request that has both a character that XML forbids and one of U+10FF00 to U+10FFFF.
- A shard file is synced through a new descriptor. If the kernel evicts its inode after a failed write-back, the error is lost, and
  only the checksums and the scrub find the damage.

## Admission

2,000 PUTs of 1,000 bytes that never send their body delayed a listing on the same node by 2.94 to 3.04 s. With a pool of their own
for small bodies it took 7 to 12 ms (three runs each, one build after the other). The cost is up to 512 more requests in progress.
Other small PUTs still wait behind the stalled ones.
