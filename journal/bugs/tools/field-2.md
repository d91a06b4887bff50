# A rename that changed only the case left neither name

**Found** by an independent model's test of 0.4.0.

**How it showed.** On a FUSE mount that ignores case, `note` was deleted, the copy `Note` was discarded, and the status was 1. K6 has the same effect by a kill, when `a` has become `a/b`.

**Cause.** The file in the way was deleted before the copy had its name. The kernel then answered the lookup of `Note` from its cache.

**Fix.** The file moves to `.shardwalk-displaced-*`, and is deleted once the copy is durable. That directory is in the tree, so after a kill it is an ordinary extra, and needs no journal. `RENAME_EXCHANGE` would be atomic, but FUSE and NFS mostly lack it. A copy that is still blocked is repeated for 10 s. Renaming a directory of 21 files took 0.8 s on rclone's mount, and with one more file 1.3 s on exfat-fuse.

**Cost and limits.** After a kill, the file has that other name until the next run.

**Tests:** `TestRenameToAnotherCaseSurvivesACachedLookup`, `TestFileInTheWayOfACopySurvivesAKillAtEveryOperation`.
