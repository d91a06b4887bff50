# C17: the watchdog ignored the sync of a shard file

Found by the model that wrote the watchdog, as a known gap.

**How it showed.** A drive that hung only in that sync stayed online, and deleted no more shard files.

**Cause.** The sync was exempt, because it may write gigabytes.

**Fix.** It counts as a call in progress after 2 minutes, plus one second for each 256 KiB of the file that were not synced.

**Tests.** `TestSyncOfAShardFileMayBeSlowButNotEndless` fails without the fix.

**On the real programs.** Not run; no script shows it.

**Cost and limits.** One timer for each such sync. Linux still keeps a stopped process until its calls to a hung drive return.

That has no fix in the program: after SIGKILL none of its code runs, and the process was still there 15 s later (`TestKnownBugStoppedNodeRemainsBesideAHungDrive`).
