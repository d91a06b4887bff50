# The id `null`, and requests across generations

**Problem.** Versioning and lifecycle rules broke two assumptions of [write order](write-order.md): that no id is reused, and that a request starts over only in another bucket.

## The removal of `null`

An abandoned removal of `null` is harmful only if a later write has that id, which is only before the enabling ([races-1](../../bugs/writes/races-1.md)).

| option | verdict |
| --- | --- |
| Resolve `null` when the request arrives. | A paused node first sees the request after the enabling, and a stale cache resolves it wrongly. |
| Check the client against the key's writers, like a DELETE. | Built in the prototype. Beside writers, 13 and 22 of 3,000 removals got 503, and batches took three times as long. |
| Compare the arrival with the enabling time. | It would depend on clocks. |
| Check the client against the enabling, as a PUT is checked against the creation of its bucket. | Chosen. No refusal among 3,000, in each of six runs. It also covers a bucket that was created again, which needs its own enabling. |

## A commit that meets a fence

Some disks may have stored it, so the request cannot start over: it could take effect twice. It got 503, also for a change of lifecycle rules, whose fence is meant only for expiries.

| option | verdict |
| --- | --- |
| Fence only expiries. | It needs a second kind of fence on disk. |
| Send the same version again under the next generation. | Chosen. The version is identical (I2). It is not sent if the bucket's id or versioning has changed, or the lineage. |

Twelve clients wrote and deleted for 25 s on 4 nodes, while the rules changed every 0.3 s. Each figure is one run on a busy machine.

| writes that got 503 | 0.4.0 | now |
| --- | --- | --- |
| unversioned | 115 of 12,122 | 0 of 7,944 |
| versioned | 192 of 5,660 | 0 of 2,228 |

A fence of a recovery or a deletion during such a commit was not tested on its own.
