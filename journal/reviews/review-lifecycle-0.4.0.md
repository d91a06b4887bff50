# Review of lifecycle expiry for 0.4.0

No test deleted anything that was not due. Four defects were fixed. All runs used 4 local nodes on a shared machine, once each.

## Defects

| defect | cause | test |
| --- | --- | --- |
| `tofu apply` of `aws_s3_bucket_lifecycle_configuration` timed out, although the rules were stored and in force. | The AWS provider polls until a GET returns the `x-amz-transition-default-minimum-object-size` that it has sent. | `TestLifecycleConfiguration`. With provider 6.46.0 and eight forms of rules, apply, an empty plan and destroy now succeed. |
| A set could wait almost two intervals for a scan, and a failed deletion a whole one. | A node had one timer, which ran from the end of its last scan and ignored the sets that it took over. It now records the start of each complete scan by bucket, generation and set, and polls every hour. | `TestScanIsRepeatedOnlyWhenDue`, `TestFailedExpiryIsLoggedAndRepeated` |
| At the log level `error`, a deletion with an unknown outcome was not logged. | Only successes bypassed the level. | Found by reading. Both lines now share one function. |
| On a full cluster, every due object of a versioned bucket failed and was logged before any noncurrent version was removed. | A marker needs space. | `TestExpiryFreesFullDrives` |

## What held

| promise | check |
| --- | --- |
| Data of released formats expires on time. | Objects of five kinds and an open upload, written by 728e839, 54e775a, e9d423d and d802bf2, unversioned and as the version `null`. With `Days` 1, nothing expired after 30 hours, and every object and upload after 48. |
| One wrong clock expires nothing. | `TestEveryWriteOfASlowGatewayStaysUntilDue` adds shard files, conditional writes, copies, self-copies and completions. |
| Clients' rules are accepted. | The AWS CLI, and eight forms of `mc ilm rule add` with export and import. Tags, transitions, `--expire-all-object-versions` and `--noncurrent-expire-newer` without days are refused whole. So is a date without a time from `s3cmd expire`. |
| A change of the rules loses no write. | A streaming PUT, a part, an upload and a token survive one. During 29 changes in 24 s, 18 of 3,330 PUTs got 503, and every acknowledged one outside the rule's prefix was read back. |
| A full cluster can be emptied by rules. | Rules were set and removed while every PUT got 507. |
| `restore` pauses expiry. | The output of `restore`, `status` and `lifecycle resume`, the log line and the metrics are as the manual says. |
| Expiry slows for a wave, and never stops. | On 4 cores, it deleted 0.7 objects a second beside 32 listers, and 360 a second in the 8 s after them. The listers got 1,606 and 1,207 pages a second with it, and 1,739 and 1,649 without. |

The changes to existing tests loosen none: one requires 403 for two more operations, and the new expected failure of a mutation matches only I28.

## Open

- The reads and commits of expiry count as calls of clients, so on a loaded machine without clients it paces itself, and other background work yields to it.
- A promotion keeps the version's time and takes its write id before the first phase, so a slow gateway's promotion restarts the age too early. That can add a marker early, and removes no version.

## A wrong guess

One fast clock seemed able to date the writes of correct gateways on three nodes, because two replies have no majority. But a set has over three times its parity, so a quorum of a set that is spread evenly includes all three nodes.
