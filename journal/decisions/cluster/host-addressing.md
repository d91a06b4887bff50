# The bucket in the host name

## Problem

Release 0.1.0 ignored `Host`. A virtual-hosted listing, `GET /?list-type=2`, was answered with the list of buckets, which the AWS CLI
took for an empty bucket, so `sync --delete` removed every local file. A PUT of `results/x` to `tools` went to the bucket `results`.
Nothing in a request says which style its client used: Version 4 signs the host and the path alike in both.

## Options for a host name that the cluster does not know

| Option | Outcome |
| --- | --- |
| Read it as path style | Not built. It keeps both faults for anyone who forgets `s3.domains`. |
| Refuse it only if its first labels name an existing bucket | Not built. A mistyped bucket still writes into another, and absent buckets are not cached, so each request would cost a quorum read. |
| Exempt names whose remainder is one label, such as `minio.internal` | Not built. An endpoint may be named just `internal` or `test`, and would be misread. |
| Refuse it if any leading labels form a valid bucket name | Chosen. It is a pure function that the proxy shares. It costs existing users of a dotted alias one setting. |

As a second check, ListBuckets refuses the parameters of other operations.

## Consequences

- A key may start with `-/`, so the admin paths apply only if the host names no bucket.
- Version 2 does not sign the host. Unless the host's bucket joins the signed path, a URL for `/a/b` reads the key `a/b` of any other bucket.
- Version 2 does not sign a listing's prefix, and removing it leaves a valid URL for the whole bucket. No check can tell those apart, so all such listings are refused.
- With the names `example.com` and `gateway.example.com`, the bucket `gateway` has no host name of its own, so it cannot be created.
- HAProxy lowers the case of header names, and htslib's upload code searches the response for `ETag: "`. The example file restores that spelling.

## Whole seconds in listings

The AWS CLI gives a downloaded file the listed time in whole seconds, and `--exact-timestamps` then requires equality. Rounding up would
hide a change made in the second of the upload; rounding down uploads such a file once more. Listings round down, as S3 does.
