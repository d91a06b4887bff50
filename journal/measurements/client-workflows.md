# Client workflows beside MinIO

## Method

`TestClientWorkflows` passes 1,007 small files, and then one file of 256 MiB, through each client and logs the time of each step.
`-clients.manifest` takes any store, described as a `dev.json` with keys, a region and one endpoint:

```sh
go test -v -tags clients -run TestClientWorkflows ./internal/e2e \
  -clients.manifest DIR/dev.json -clients.files 1000 -clients.large-bytes 268435456
```

Both stores ran as one process with 16 disks (12+4) on tmpfs, over HTTP. The plan was 4 processes of 4 disks, but MinIO
2025-01 does not start a distributed cluster on loopback addresses inside a container.

**All figures come from a busy machine** (32 cores, load average 85 to 175). They locate gaps; they are not results.

## First run

Seconds, Shardwalk / MinIO, one run of each, one client at a time.

| Step | rclone | s5cmd | mc |
| --- | --- | --- | --- |
| small-upload | 1.33 / 1.83 | 1.07 / 1.22 | 1.64 / 1.69 |
| small-upload-again | 0.41 / 0.45 | 0.23 / 0.21 | 0.16 / 0.23 |
| small-copy | 1.93 / 3.08 | 0.50 / 0.82 | 0.80 / 1.25 |
| small-move | 2.37 / 4.09 | 0.77 / 1.82 | 1.00 / 1.74 |
| small-download | 0.79 / 0.94 | 1.12 / 1.31 | 1.68 / 1.58 |
| small-download-again | 0.44 / 0.47 | 0.34 / 0.27 | 0.15 / 0.21 |
| small-delete | 0.58 / 0.99 | 0.30 / 0.85 | 0.27 / 0.77 |
| large-upload | 1.40 / 1.36 | 0.88 / 0.55 | 0.56 / 0.43 |
| large-upload-again | 0.10 / 0.11 | 0.06 / 0.05 | 0.08 / 0.07 |
| large-copy | 0.83 / 0.87 | 0.77 / 0.76 | 0.68 / 0.82 |
| large-move | 0.89 / 0.83 | 0.80 / 0.75 | 0.69 / 0.89 |
| large-download | 1.95 / 0.97 | 0.68 / 0.78 | 0.60 / 1.13 |
| large-download-again | 0.13 / 0.13 | 0.05 / 0.07 | 0.07 / 0.08 |
| large-delete | 0.11 / 0.12 | 0.03 / 0.05 | 0.07 / 0.09 |

Copy, move and delete of small files took 0.35 to 0.64 of MinIO's time. The worst gaps were large transfers: 2.0x for
rclone's download, and 1.3x to 1.6x for the uploads of mc and s5cmd.

## The worst gap: large transfers

Server CPU time is less sensitive to load than wall time, so the gap was followed with `curl` and one object of 256 MiB, three
alternating runs. The GET profile showed shard file reads (33%), garbage collection (18%) and a new buffer for each block; the PUT
profile, file writes (29%) and MD5 (22%). The S3 layer's own share was the socket calls and the SHA-256 that the client asks for.
Pooled block buffers and stripes of 2 MiB were measured here only together.

| | Shardwalk before | MinIO, same runs | Shardwalk after | MinIO, same runs |
| --- | --- | --- | --- | --- |
| GET, wall seconds | 0.47 to 0.55 | 0.40 to 0.47 | 0.21 to 0.28 | 0.36 to 0.41 |
| GET, CPU seconds | 1.24 to 1.39 | 0.45 to 0.52 | 0.58 to 0.68 | 0.65 to 2.09 |
| PUT, wall seconds | 0.79 to 0.84 | 0.72 to 0.82 | 0.50 to 0.55 | 0.62 to 0.69 |
| PUT, CPU seconds | 1.98 to 2.43 | 1.42 to 1.73 | 1.40 to 1.65 | 1.66 to 4.08 |

MinIO's later CPU figures probably include background work after the preceding client runs, so its earlier ones are the fairer reference.

## Not measured

A second run of all six clients was discarded: five of them ran at once to save time, so they overlapped on MinIO far more
than on Shardwalk. The AWS CLI, boto3 and s3cmd therefore have no valid comparison, and neither has TLS.

## What the real clients showed

- s5cmd encodes a space in `x-amz-copy-source` as `+`, and so cannot copy such a key on MinIO. A path encoder leaves a real plus
  unescaped. Either fixed reading breaks one of them, and preferring one key would let a move delete an object that it had not
  copied. The key that exists is used, and the copy is refused if both do. Only a source with an unescaped `+` pays for the lookups.
- boto3 puts control characters raw into the XML of DeleteObjects. `encoding/xml` rejects them, as does MinIO, so a clean-up script
  could not empty such a bucket. After a failed parse they are replaced with private-use characters, and restored in the keys.
  The response first echoed them as character references. boto3 cannot parse those, and reported the successful delete as a 500, so
  echoed keys now show U+FFFD.
