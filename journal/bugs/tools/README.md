# Bugs: the proxy and the tools

| entry | subject |
| --- | --- |
| [A6](A6.md) | a write that the proxy has sent to a paused node gets 503 |
| [connectors-3](connectors-3.md) | `**` did not always span segments |
| [connectors-4](connectors-4.md) | `diff` reported deletions against another store's bucket of the same name |
| [connectors-5](connectors-5.md) | `diff` misspelled the keys of a converted manifest |
| [connectors-7](connectors-7.md) | a slow download through the proxy was aborted |
| [connectors-8](connectors-8.md) | an overlapping run emptied a published manifest |
| [connectors-9](connectors-9.md) | `ls` failed while `listing.force_walk` differed between nodes |
| [connectors-10](connectors-10.md) | the proxy aborted transfers from a node at its connection limit |
| [connectors-11](connectors-11.md) | `ls --resume` joined the keys of two buckets |
| [connectors-12](connectors-12.md) | an output replaced the symbolic link that named it |
| [copies-1](copies-1.md) | three gaps in the new runbooks lost writes |
| [copies-2](copies-2.md) | after a log rotation, the only copy of the growing file was replaced |
| [copies-3](copies-3.md) | a rotation between the listing and a comparison replaced the only copy |
| [copies-5](copies-5.md) | a rotation during an inexact listing replaced the only copy |
| [copies-6](copies-6.md) | a failing file stopped the backup of another file of its size |
| [copies-7](copies-7.md) | each round of replacements listed the destination again |
| [copies-8](copies-8.md) | another user's private state failed a sync of its parent |
| [copies-11](copies-11.md) | a sync of a busy directory failed in most runs |
| [copies-13](copies-13.md) | a skipped replacement let `--delete` remove the only copy |
| [diff-recorded-prefix](diff-recorded-prefix.md) | `diff` of two manifests named keys differently than `diff` with their location |
| [failover-2](failover-2.md) | the tools and the proxy kept meeting a silent rack |
| [field-1](field-1.md) | `--exclude '{raw/,tmp/}' --delete` deleted the excluded files |
| [field-2](field-2.md) | a rename that changed only the case left neither name |
| [field-3](field-3.md) | `--check --compare-headers` never passed for non-ASCII metadata from MinIO |
| [field-4](field-4.md) | a misread AWS profile sent `sync --delete` to the other store |
| [field-5](field-5.md) | file times before 1970 or after 2262 were copied wrongly |
| [field-6](field-6.md) | `sync --delete` destroyed its source on a file system that ignores case |
| [histories-1](histories-1.md) | the proxy answers 400 when a node fails during a slow upload |
| [interfaces-4](interfaces-4.md) | a download through the proxy is aborted when it slows down |
| [interfaces-5](interfaces-5.md) | `diff` refused saved manifests for their times |
| [K1 and K2](K2.md) | keys that were written at the end of an exact pass had two rows, or none |
| [K3](K3.md) | `diff` omitted a deletion if `OLD` had lost its scope record |
| [K5](K5.md) | listings that were not exact deleted the only copy of a renamed object |
| [mirror-1](mirror-1.md) | after a power loss, `sync` never aborted its open uploads |
| [mirror-3](mirror-3.md) | `sync` recorded a half-written file as equal |
| [mirror-4](mirror-4.md) | scattered unreadable objects stopped every later backup |
| [mirror-5](mirror-5.md) | a pass that was not exact did not always say so |
| [mirror-7](mirror-7.md) | a `chmod` that changed nothing made `sync` skip a file with status 0 |
| [mirror-9](mirror-9.md) | a `sync` of a bucket onto itself was accepted, and reverted writes |
| [mirror-10](mirror-10.md) | `sync --delete` destroyed files that both sides reached through a nested mount |
| [mirror-11](mirror-11.md) | with a full `TMPDIR`, `diff` dropped differences for good |
| [mirror-13](mirror-13.md) | `--delete` removed the only copy of a renamed file that still grew |
| [mirror-14](mirror-14.md) | a manifest appeared before its scope record |
| [mirror-15](mirror-15.md) | a backup to a directory lost directory markers |
| [mirror-16](mirror-16.md) | reading a `scan` after a DuckDB `LIMIT` gave corrupt batches |
| [mirror-17](mirror-17.md) | a rotation during a run overwrote the only copy of a renamed object |
| [mirror-18](mirror-18.md) | an object with large non-ASCII headers could not be copied |
| [pages-2](pages-2.md) | `diff --changed` listed only some rewritten keys |
| [readers-1](readers-1.md) | a Parquet manifest's column index said that every ETag is empty |
| [readers-2](readers-2.md) | `ls` failed after its own process had been stopped for a minute |
| [readers-4 and K4](readers-4.md) | `diff --changed` omitted a key whose newest version had been removed |
| [rechecks-1](rechecks-1.md) | `sync --delete` deleted its own source through a union or a caching mount |
| [rechecks-2](rechecks-2.md) | an overwrite was missed on a file system without change times |
| [rechecks-3](rechecks-3.md) | a directory marker failed every backup to a mount that refuses attributes |
| [rechecks-5](rechecks-5.md) | a replacement did not wait for a blocked copy of its content |
| [rechecks-6](rechecks-6.md) | `sync` missed a mapped overwrite on an overlay over tmpfs |
| [requests-2](requests-2.md) | one node with a slow link delayed `ls` by 40 s |
| [requests-5](requests-5.md) | three gaps in the fixes of `diff` and `ls` |
| [requests-6](requests-6.md) | a `diff` that could not open one list kept another |
| [retests-2](retests-2.md) | the guard against hidden overlaps missed one branch of a union |
| [scan-shared-streams](scan-shared-streams.md) | two consumers of one `scan` shared its rows |
| [sequences-1](sequences-1.md) | `ls` and `du` failed on a gateway that served plain pages |
| [settlements-1](settlements-1.md) | `diff --changed` omitted a key that a gateway with a slow clock had reverted |
| [settlements-2](settlements-2.md) | `sync` trusted a record that 0.4.0 had saved for an untrusted file system |
| [settlements-3](settlements-3.md) | a stale scope record hid that `OLD` had lost its changes |
| [settlements-5](settlements-5.md) | `sync` hashed a seeded destination on an overlay in every run |
| [settlements-6](settlements-6.md) | `diff` refused a renamed manifest that 0.4.0 had written with `--apply-changes` |
| [spec-1](spec-1.md) | `undelete` destroyed versions where versioning was suspended |
| [spec-4](spec-4.md) | `sync` to a FUSE mount synced no data |
| [spec-5](spec-5.md) | a key that the destination rewrote replaced another key |
| [spec-6](spec-6.md) | a backup on a store that lists in directory order could not be restored |
| [spec-7](spec-7.md) | the staged copy of a private file was readable |
| [spec-9](spec-9.md) | `diff` ignored Parquet's logical types |
| [spec-10](spec-10.md) | a PUT that got 200 with an error document counted as a copy |
| [sync-check-under-writes](sync-check-under-writes.md) | `sync --check` misjudged the keys that were written during it |
| [sync-deferred-deletes](sync-deferred-deletes.md) | `sync --delete` kept most deleted objects of a busy bucket |
| [sync-hidden-overlap](sync-hidden-overlap.md) | a bind mount or a second URL hid an overlap, and `sync --delete` removed the source |
| [sync-older-version](sync-older-version.md) | `sync` kept the headers of a version that had become current again |
| [sync-patterns](sync-patterns.md) | `sync --delete --exclude logs` deleted `logs/a/b` |
| [sync-rewritten-keys](sync-rewritten-keys.md) | the key `/a` overwrote or deleted `a` on MinIO |
| [sync-wrong-deletes](sync-wrong-deletes.md) | a name that could not be freed, a replaced directory and a percentage limit each caused a wrong delete |
| [tools-1](tools-1.md) | `ls` jobs on a saturated link timed out together |
| [tools-2](tools-2.md) | hedged reads took the proxy above `--memory` |
| [tools-5](tools-5.md) | two gaps in the guard of `diff` listed every key as deleted |
| [tools-6](tools-6.md) | `ls` omitted objects at a fractional bound |
| [tools-7](tools-7.md) | a proxy panics after a cold start |
| [tools-8](tools-8.md) | `ls` waited for a paused node after the others had answered 501 |
| [user-1](user-1.md) | the return from a second site deleted unreplicated writes |
| [user-2](user-2.md) | `sync` missed an overwrite through a memory mapping for good |
| [user-3](user-3.md) | `sync` and `--check` exited with 0 although linked files were missing |
| [user-4](user-4.md) | a given read-only key was replaced by the root key |
| [user-5](user-5.md) | `undelete` restored an object that was deleted before `--since` |
| [user-6](user-6.md) | `sync` uploaded a nested state, and then could not download that prefix |
| [user-7](user-7.md) | two sites with their own certificate authorities could not be synced |
| [W3](W3.md) | one common object tied a manifest without a scope record to a bucket |
| [W4](W4.md) | `diff` missed an object that changed and changed back |
| [W5](W5.md) | `diff` could miss a moved object under both names |
| [X3](X3.md) | a proxy answers 503 for good once its endpoints are removed |
| [X7](X7.md) | a failed `diff` left the lists of an earlier run |
| [followups-1](followups-1.md) | `diff` refuses an untouched manifest if file times are whole seconds |
| [finals-1](finals-1.md) | `diff` recommends the scope record of another pass (finals-2 and finals-4 are open) |
