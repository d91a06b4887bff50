# clients-5: clients that report a failure as a success

Also clients-7 and clients-8. None is fixed; the first two are faults of the clients.

**Found by** an independent model that tested real clients. The store does avoid the faults of [s3cmd](writes-1.md) and [samtools](writes-2.md).

| client | symptom | cause | answers tried against a mock |
| --- | --- | --- | --- |
| AWS CLI 2.36.47 | `aws s3 cp` exits with 0 if every attempt times out or loses its connection. | Its failure handler raises on an error without a response. | None can help, because a paused node sends nothing. `aws s3 mv` kept its source, and `aws s3api put-object` exited with 255. |
| s5cmd 2.3 | `sync --delete` empties its destination if the listing of the source fails. | It goes on with the partial listing. | It deleted all 20 files in 4 of 4 runs after `SignatureDoesNotMatch`, `SlowDown` and a closed connection. It stops at `AccessDenied` and `NoSuchBucket`, but races with its own deletes: 300 ms of delay lost the files there too. |

clients-8: `aws s3 sync` asks for its next page only after 1,000 transfers, and its token expires if those take over 15 minutes. The error is explicit.

**Outcome.** [The client page](../../../docs/user/clients.md#faults-of-clients) names each risk and a safe way.

**Tests** (tag `clients`), as expected failures: `TestClientsReportALostConnection` and `TestClientsKeepTheirMirrorAfterAFailedListing`.
