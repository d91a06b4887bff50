# `sync` recorded a half-written file as equal

**Found** by an independent model's test of 0.4.0.

**How it showed.** One `write` of 256 MiB lasted over 2 s. A run read the file meanwhile, and later runs and `--check` exited with 0, although the object had 56 MiB of new and 200 MiB of old bytes.

**Cause.** Linux sets the times when a write begins, and a file counted as settled 2 s later.

**Fix.** `settleFile` alone decides, when the file is opened. It must be older than 2 s and 1 s for each 4 MiB, and the run then takes the inode's lock through `lseek(SEEK_DATA)`. A copy in parts had taken its verdict from a `stat`, and now needs that of every read. The options are in [the decision](../../decisions/tools/sync-safety.md).

**Cost and limits.** A large file that is read within minutes of its write is hashed once more. A direct write below 4 MiB/s, or one on a file system whose seek takes no lock, can still escape. The lock has no test of its own. Records of 0.4.0 stay trusted, so the changelog says when to remove the state.

**Tests:** `TestFileThatALongWriteMayStillChangeIsHashedAgain`.
