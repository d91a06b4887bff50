# Decisions: restore and recovery

| entry | subject |
| --- | --- |
| [failed-writes-and-lost-disks](failed-writes-and-lost-disks.md) | A missing shard is no evidence, an old copy counts for less, and lasting decisions need a quorum. |
| [recovery-and-metadata](recovery-and-metadata.md) | A recovery fences all buckets, restores their records and disables doubtful keys. |
| [table-histories](table-histories.md) | Recoveries and reformatted nodes start a new history of placement tables. |
| [cold-starts](cold-starts.md) | Each start of the whole cluster is recorded in the table, so that a restored cluster refuses later tables. |
| [restore-command](restore-command.md) | A file named after its own creation time reveals a copied disk, and only a command makes more than `P` current. |
