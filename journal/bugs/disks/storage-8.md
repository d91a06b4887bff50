# storage-8: a shard file that was too long was never rebuilt

**Found by** an independent model that tested storage.

**Symptom.** A damaged shard file had surplus bytes. Its disk rebuilt it twice a second without end, and its node stayed unready.

**Cause.** A rebuild wrote in place and never truncated, so the file kept failing the check of its size.

**Fix.** Such a file is replaced by a staged one at the next attempt ([discards-2](discards-2.md)).

**Tests.** `TestRebuildReplacesAShardFileThatIsTooLong`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** The object is rebuilt twice.
