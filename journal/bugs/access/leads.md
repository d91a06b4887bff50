# The leads and the known limits of access

**Found by** an independent model's test of 0.4.0, by reading or in a single run.

| lead | verdict |
| --- | --- |
| `keepAlive` reads a slot that the wait for a ticket sets to nil. | Real: the race detector reports it in `TestKeepAliveIsOrderedWithTheExchangeOfASlot`. A mutex now orders both. |
| `Content-MD5` in a presigned URL is not verified. | Fixed with [access-1](access-1.md). |
| Idle connections take all RPC handshake slots. | Fixed with [access-3](access-3.md). Only the limiter is tested, not a restart of a peer beside such a flood. |
| `X-Shardwalk-Proxied` raises a timeout. | Fixed with [access-7](access-7.md). |
| A small DeleteObjects gets a large response. | Real: 29 KB got 8.4 MB, and a key of 1 MB got 5.2 MB. Both now get under 512 KiB (`TestRefusedBatchDeleteHasASmallResponse`). A document with more control characters than 1,000 keys can hold is refused before their substitution. |
| Descriptions accept U+202E. | Refused for new keys. Stored ones are still printed as they are. |
| Every node reads all revocations each second. | Real, and open. On in-memory disks a read took 19 to 34 ms with 10,000, and 0.30 to 0.34 s with 100,000. A record cannot expire, because it is what keeps a delayed rotation or a restore from reviving its key. The manual states the cost. |
| Concurrent `key add` calls exceed 1,000 keys. | Real by reading, and left: the excess is at most the number of concurrent calls of admins. |
| A proxy refuses a withheld body of 6 GiB only after 10 s. | Left: that wait is bounded, and lets a client that is sending see the error. |

| known limit | verdict |
| --- | --- |
| K21: revoked secrets work after `restore --keep-access-keys`, or in a clone of the machines | Stands. If no disk and no state directory remembers a revocation, nothing can tell the copy from the original. A restore without that flag disables all keys. |
| K22: `--no-delete` permits overwrites and aborts; a download outlasts its key; the proxy has no TLS | Stands as designed. The log that is the overwrite's only guard is now complete ([access-2](access-2.md)), and such a bucket's protection is versioning ([spec-8](spec-8.md)). |
| K23: one client can take all connections, stream buffers or disk queues | Narrowed: a client without a key cannot ([access-3](access-3.md)), and small requests have memory ([access-11](access-11.md)). A key's progressing transfers still hold their connections and buffers, disk queues know no keys, and the pause of splicing is unchanged. |

**Open: gateways-6.** Behind both example load balancers, a download that reads 16 KiB/s over a fast link is cut, as in 0.4.0. The load balancer's buffers probably hide its progress for over 60 s. No fix was tried.
