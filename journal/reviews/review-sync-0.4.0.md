# Review of `shardwalk sync`

An independent model tested [the sync](../decisions/tools/sync.md) from the code and the manual, on local clusters of real processes and on MinIO.

## What held

- About 50 awkward keys, header sets and part layouts kept their bytes, headers and ETags: within a cluster, between two, through a proxy, and from, to and within MinIO. The exceptions are below.
- Four clients renamed 40 objects and overwrote others with the same size, while nodes were killed and paused and some runs were killed. After each of about 110 runs with `--delete`,
  to a second cluster and to a directory, every renamed object was in the destination, and none of their files was partial. A last run left equal sides and no open upload.
- MinIO with SSE-S3 and SSE-KMS on either side: a second run copied nothing, and an overwrite of the same size was copied. A versioned destination worked.
- A destination without space or inodes, a missing or full `TMPDIR`, unreadable files and directories, and a source without a quorum failed the run and deleted nothing.
- Six shutdowns of ext4 without a log flush, each during a run, left no partial file, and each of the three complete runs between them gave equal sides.
- A file of 5 GiB went up, to another bucket with its ETag, and down, with a kill during the upload and the download.
- 243 random trees whose names changed between files and directories went up, down and to a directory with `--delete`, each in one run. No excluded file changed.
- Lost, damaged, copied and foreign state, another source and changed patterns gave the right bytes.
- Access keys for one prefix, without deletes and without writes, and about 40 wrong or odd command lines gave clear messages.

## What was found

| Finding | Fix | Test |
| --- | --- | --- |
| [A bind mount or a second URL hid an overlap, and the source was deleted.](../bugs/tools/sync-hidden-overlap.md) | See there. | |
| [The key `/a` overwrote or deleted `a` on MinIO.](../bugs/tools/sync-rewritten-keys.md) | See there. | |
| [`--delete` kept most deleted objects of a busy bucket.](../bugs/tools/sync-deferred-deletes.md) | See there. | |
| After a rename of `a` to `a/b`, the file `a` was deleted and `a/b` then downloaded a second time. If that failed, the backup had neither. | The first copy stays staged. | `TestFileIsDeletedOnlyOnceTheCopyThatNeedsItsNameIsStaged` |
| A multipart directory marker `d/` became the file `d/d`. | It is copied whole. | `TestMultipartDirectoryMarkerIsADirectory` |
| The copy of a directory with mode 0700 had 0755, which exposed its files. | It gets the mode of its source. | `TestCopyOfAPrivateDirectoryIsPrivate` |
| A state within the source, as in a sync of a home directory, was uploaded, so `--check` never succeeded. | It is excluded. | `TestStateWithinTheSourceIsNotUploaded` |
| A name that MinIO cannot hold failed every `--delete` from it. | Its refusal of the name proves the absence. | `TestNamesThatTheSourceCannotHaveAreDeleted` |
| After a revocation, every remaining key failed, one by one. | The run ends. | `TestRevokedAccessKeyOrDeletedBucketEndsTheRun` |
| An object, a pattern or a mistyped prefix as the source gave a silent success. | A warning. | `TestPrefixWithoutObjectsGivesAWarning` |

The manual now states what remains: MinIO hides `a/b` behind `a`, and a kill can come between the delete of `a` and the rename to `a/b`.
Not tested: a file system that ignores letter case, and Amazon S3.

## Second review

Another model read the code and those fixes afresh, and aimed deterministic faults at the mock store and at real directories.

| Finding | Fix | Test |
| --- | --- | --- |
| [`--exclude logs` did not protect `logs/a/b`, and `--exclude '*' --include P` copied nothing with status 0.](../bugs/tools/sync-patterns.md) | See there. | |
| [A name that could not be freed, a replaced directory and a percentage limit each caused a wrong delete.](../bugs/tools/sync-wrong-deletes.md) | See there. | |
| After `Readme` was renamed to `README` in a source that ignores letter case, the last lookup still found the old name. A bucket kept it forever, and every run to such a directory failed. | A name that the lookup finds must also be spelled so in its directories. | `TestRenameToAnotherCaseInASourceThatIgnoresItDeletesTheOldName` |
| Between directories, the copy of a file with mode 0, as `/etc/shadow` has on some systems, had 0644. | Only an object from a bucket gets the default mode. | `TestCopyOfAFileWithoutPermissionsHasNone` |

On a cluster of 4 processes these held: the patterns, `p1` beside `p10`, overlaps, `--check`, `--dry-run`, `--json`, `--every` with SIGTERM, the progress on a terminal, a full standard output,
gzip-encoded content, a dangling link or a file as a side, bad flag values, and a user without privileges. Letter case was tested only on a mock file system. No run under load or against MinIO was repeated.

## Changed tests

The sync changed no test of an earlier release. The mock store `s3test` gained headers, parts and conditions, and answers the earlier requests as before.
Later edits of the sync's own tests moved some from a fake clock to the real one and removed a parameter. None lost an assertion.
