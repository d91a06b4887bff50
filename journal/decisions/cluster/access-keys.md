# Access keys

Problem: keys must be added, rotated and revoked without a restart, on up to 1,000 gateways, with no master and with nothing all-to-all on a
timer. The lookup runs before a request is authenticated, so whatever it costs can be caused by anyone. The options were compared by
reasoning; only the last was built.

| option | why not |
| --- | --- |
| Keys in the secrets file, reloaded on a signal | The operator must copy a file to every node, and a missed node keeps a revoked key. |
| One record for each key, read on demand, with a negative cache | Every random id is a new quorum read. A rate limit on those reads would also refuse a key that was just added. |
| One record for the whole table | The register has no compare-and-swap, so two concurrent edits lose one, and the lost one may be a revocation. |
| **One record for each key, all in set 0; a gateway caches the whole table from one scan** | Chosen. The table must stay small (1,000 keys). |

An unknown id waits for a scan that starts after its arrival, and scans start at least 250 ms apart. A new key therefore works on its first
request, and 5,000 lookups of distinct unknown ids in 5 s cost at most about 21 scans (`TestUnknownKeysCauseBoundedReads`). A known key
triggers a background scan once the table is 1 s old. A cluster that uses only the root key scans nothing.

A table older than 5 s is not used. Serving it would keep clients working without set 0, but would also keep a revoked key working on a
partitioned gateway. Without set 0 every listing fails anyway.

Rotation reads a record and writes it back, so it could overwrite a concurrent revocation's tombstone and revive the key. A revocation is
therefore a separate, permanent record.

The status page needs credentials, and three ways were considered. Basic authentication sends the secret itself. Signing in the page needs
`crypto.subtle`, which browsers withhold on plain HTTP away from localhost. A presigned link needs neither, and is read-only by construction.
