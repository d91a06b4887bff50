# Review of the read path before 0.4.0

An independent test of [ranged reads](../decisions/writes/ranged-reads.md), [cheaper downloads](../decisions/writes/download-cpu.md) and inline objects of 512 KiB.
It found one bug, [damaged runs](../bugs/writes/damaged-runs.md), by reading the code. No test saw a wrong byte.

## Promises and checks

| promise | check | result |
| --- | --- | --- |
| A range has the bytes of the version that its ETag names (G1) | Real clusters at 1+0, 3+1, 5+2, 7+3, 11+5 (TLS) and 12+4. Random ranges, many at block boundaries, of objects from 1 byte to 14 MiB, and of a key that is overwritten meanwhile. Where the layout allows: also with nodes killed, during their rebuild, and then without other nodes. | held |
| The same under random faults | `TestRangeSeeds` and `TestRangeMoveSeeds`, which are new: 130 schedules in the scaled build and 10 in the ordinary one. They fail if a disk cuts a slice at the wrong offset with a valid checksum. | held |
| A pooled buffer has one owner | 15% of those downloads were cancelled and 3% stalled. 3+1, 7+3 and 11+5 ran under the race detector, and so did 6+2 with a small stripe budget, 25% stalled downloads and a move from 4 to 8 nodes. | held; no race |
| Data of older releases stays readable | Each cluster above but that of the move began with objects that 728e839, 54e775a, e9d423d, d802bf2 or ce30e5b5 wrote, including shard files of 257 to 512 KiB. | held |
| A cached header serves only its version | boto3 through a proxy, on data of d802bf2: ranges, parts and metadata after overwrites, copies onto themselves and deletes of versions. The AWS CLI and rclone read the results. | held |
| A stripe with `k` intact blocks is readable | `P` damaged blocks in each stripe, on changing disks | **failed; fixed** |
| Memory is bounded | 2,000 stalled GETs of 512 KiB on one node of a local 12+4 cluster, one run | peak of 409 MiB resident, against 218 for ce30e5b5. The overload limit is 512 MiB. |
| A slow client is not disconnected | 512 KiB read in 45 s | held |

An inline GET of 512 KiB holds more than the 384 KiB that its slot is meant to cover. The number of slots bounds it, so it stays a known issue.

6308f90 precedes the first release and had stripes of 1 MiB. Its objects of 1.5 MiB and more got 503 at 1+0, never wrong bytes.

## Changed tests

The tests whose sizes rose above the new inline limit are as strict as before. `TestS3ConditionalWrites` and the `verify` scenarios
`churn` and `paused-gateway` had not run with their new sizes, and pass. The changed reproduction scripts were not run.
