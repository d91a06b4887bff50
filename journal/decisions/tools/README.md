# Decisions: the proxy and the tools

| entry | subject |
| --- | --- |
| [proxy-design](proxy-design.md) | Grants, tokens and compact blocks let a proxy work with only an access key. |
| [proxy-speed](proxy-speed.md) | Shared XML and eviction by next use, on a client machine's four cores. |
| [parallel-manifest](parallel-manifest.md) | `ls` lists many small ranges in a sliding window. |
| [listing-tools](listing-tools.md) | Parquet encoding, escapes in CSV, and lists for rclone. |
| [manifest-scope](manifest-scope.md) | A manifest records its scope, and `diff` reads it in bounded memory. |
| [changes-between-manifests](changes-between-manifests.md) | How `diff` learns of removed versions, and of a scope record that was left behind. |
| [exact-pass](exact-pass.md) | A pass watches the change feed, and ends at one instant. |
| [sync](sync.md) | `shardwalk sync`: a spooled plan, state in sorted runs, deletes on evidence, and MD5 in vector lanes. |
| [python-package](python-package.md) | How `accelerate` reached a thirteenth of boto3's time, and why `scan` spools its rows. |
| [watch-failover](watch-failover.md) | Why watches were lost under overload, and a bounded second read. |
| [runbooks](runbooks.md) | A recovery and a return from a second site copy only named keys, and a mirror does not follow a loss. |
| [sync-safety](sync-safety.md) | When a file is settled, a copy is confirmed, and a delete or a replacement has enough evidence. |
