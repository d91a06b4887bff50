# What `sync` may believe

## Problem

Independent models showed 26 bugs in the `sync` of 0.4.0, half of them losses. Most had one of two causes. A success was inferred from something that does not prove it: an old change time, a `syncfs`, a 200. Or something was destroyed while its content might exist nowhere else at the destination.
Each question below is now answered in one place. An option without figures was not built.

## When is a file settled? (`settleFile`)

A record must become stale if a write escapes the read: [a long call](../../bugs/tools/mirror-3.md), or [a mapping](../../bugs/tools/user-2.md).

| option | result |
| --- | --- |
| A read lease, which fails while anyone has the file open for writing | It covers both. But only the owner can take it, it disturbs a writer's `open`, and NFS grants none without a delegation. |
| Always wait for the inode's lock | The run hangs, uninterruptibly, for as long as a starved writer does. Direct I/O can share that lock. |
| Hash every file again for an hour | A job with `--every 1m` reads each new file 60 times. |
| An age that grows with the size, then the lock and a writeback | Chosen. The lock is reached only if the estimate was wrong, and the pages of an old file are nearly always clean. |

## When does a copy exist? (`confirm.go`, `durability.go`)

| option | result |
| --- | --- |
| A longer list of names that stores rewrite | It is the list that [had failed](../../bugs/tools/spec-5.md). |
| A HEAD after each copy | The store rewrites that key too. |
| Compare the acknowledged ETag with the body's MD5 | Built, and removed. An existing test has a store whose ETags only look like digests, and its small uploads all failed. `Content-MD5` covers the transfer. |
| A listing must show the copy | Chosen: a lookup for each, or one listing if that is fewer requests. A store with the block API is trusted. |

The first version stuck for ever on MinIO once `a` had become `a/b`. MinIO does not list `a/b` beside `a`, so the copy failed, and `a` was never deleted. Only a run against the real store showed that.

## When may an extra go? (`copyUntilSafe`, `deferDoubtfulExtras`)

| option | result |
| --- | --- |
| Only after an exact listing | Another store never gives one, so a migration would never pass its check. |
| Otherwise always one run later | `sync --delete && sync --check` would always fail for an idle store, and two runs prove no more than four listings. |
| Never, unless two listings agree | A directory in which files are created all night would grow until `--max-delete` refuses. That [was a bug before](../../bugs/tools/sync-deferred-deletes.md). |
| At once if two listings agree, and otherwise one run later | Chosen. The mark is a record that matches nothing, so the state's format is unchanged. |

For a directory, agreement includes each directory's change time, and is a proof. For another store [no proof exists](../../bugs/tools/K5.md).

## When may content be replaced? (`admitReplacement`)

A delete can wait for the next run. A replacement cannot, because status 0 promises it. So it must proceed or fail, and a false suspicion leaves a backup stale.

| option | result |
| --- | --- |
| List again whenever an object has vanished | Objects vanish in every run from a busy bucket, so each would list three times. |
| Guard replacements as deletes are | They run concurrently with the copy that finds the object gone. |
| Stage all copies first | A bucket has no staging. |
| Rounds: wait for the copies that may have the old content, and list again only for a match | Chosen. |

With one bit for each number, 5,000 vanished objects would falsely match 20 of 20,000 replacements, so the sets now use three.

I underestimated how weak a size is as evidence, in both directions. A tester found it too narrow three times ([2](../../bugs/tools/copies-2.md), [3](../../bugs/tools/copies-3.md), [5](../../bugs/tools/copies-5.md)), and too wide three times
([6](../../bugs/tools/copies-6.md), [7](../../bugs/tools/copies-7.md), [11](../../bugs/tools/copies-11.md)); one repair caused [a loss of its own](../../bugs/tools/copies-13.md).
A record that has the file's inode would decide most of these exactly. It has only a hash, and the states of 0.4.0 have to keep working. That is the next thing to try.

These can still be absent from the destination until the next run:

- a rotated file that was changed at its start, or that has grown from below 64 KiB, if its own copy is skipped or fails;
- an object in a cycle of replacements, which has no order.

## Cost

One cluster of `shardwalk dev` on loopback and ext4. Before each run, 0.1% of the keys were overwritten, added or deleted. 0.4.0 and this release alternated, five runs each with `--delete`, **on the same states**, and a final `--check` passed.
The load average was about 200 on 32 cores, so wall times say nothing: they ranged from 0.2 to 21 s. The code was that before the fixes of copies-11 and copies-13.

| CPU seconds | 0.4.0 | now |
| --- | --- | --- |
| 100,000 objects, within a cluster | 0.24 to 0.27 | 0.24 to 0.26 |
| to a directory | 0.63 to 0.73 | 0.62 to 0.91 |
| from a directory | 0.59 to 0.64 | 0.62 to 0.65 |
| 20,000 objects without the block API, within a cluster | 0.16 to 0.20 | 0.18 to 0.21 |
| to a directory | 0.38 to 0.40 | 0.33 to 0.40 |
| from a directory | 0.18 to 0.24 | 0.20 to 0.23 |

Under `strace -c`, the run from a directory made three more calls for each of its 70 copies, beside 100,000 `stat` calls. Both releases made three `syncfs` calls to a directory. The new `getxattr` for each directory was not among the counted calls.
A first copy of 5,000 small files to a store without the block API took 1.02 to 1.52 s of CPU time instead of 0.99 to 1.01 s. [FUSE](../../bugs/tools/spec-4.md) and [tmpfs](../../bugs/tools/user-2.md) pay more.
