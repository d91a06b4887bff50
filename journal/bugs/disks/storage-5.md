# storage-5: leftover files waited for the rebuild that needed their space

Found by an independent model that tested storage.

**How it showed.** A node restarted within 20 s of a mass delete, while clients reused the space. It stayed full and unhealed.

**Cause.** The files to delete are listed only in memory. The search for those of earlier boots waited until no payload was missing, and the rebuild had no space. One lost object postponed it forever.

**Fix.** The search waits only while the disk is known to have lost state, which is when it cannot tell what it needs. The old condition was also too weak there: it deleted the files of prepares that were not rebuilt yet. Files of missing payloads are skipped, since after the loss of an index those are all files, and the search repeats when their list changes.

**Tests.** `TestLeftoversAreDeletedWhileAPayloadIsMissing` and `TestDiskThatHasLostStateKeepsUnreferencedFiles`. Both fail without the fix.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** Repeated searches take up to 1/32 of the time during a rebuild.
