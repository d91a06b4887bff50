# A11: a full disk was unready after a refused PUT and a restart

Found by a model that checked the promises of release 0.2.0.

**How it showed.** The node was unready for about a minute.

**Cause.** It tried to rebuild its shard of the refused write until the orphan clean-up removed it.

**Fix.** The gateway discards such prepares ([storage-7](storage-7.md)). At first it kept those of a PUT over 256 KiB, whose files a retry links. No retry follows a lack of space, so it now discards them too in that case.

**Tests.** `TestRefusedPutLeavesNothingToMarkOrRebuild` and `TestRefusedPrepareOfALargePutLeavesNothingToRebuild` fail without the fix.

**On the real programs.** In the script of storage-7, the full disks were ready within 30 s of their restart in 3 of 3 runs.

**Cost and limits.** If the gateway fails just then, the orphan clean-up removes the prepares as before.
