# discards-2: a rebuild deleted an intact shard file after one failed write

**Found by** an independent model that looked for discards of intact data.

**Symptom.** The shard files of two disks were briefly unreadable, and then briefly read-only. All 12 objects were destroyed.

**Cause.** A rebuild removed its target file after any failed write, to create another. It had read only one stripe by then, and the other disk, which was one of its sources, did the same.

**Fix.** The old file stays. The next attempt writes a *staged* file, which is renamed over it once it is whole and synced (internal/disk/shard_staging.go). The ordinary collector removes abandoned ones.

**Tried and rejected.** Staging every rebuild would stop repairs on a full disk, which can overwrite a file in place.

**Tests.** `TestUnwritableShardFileStaysUntilItsReplacementIsWhole`. The injected faults of `TestRebuildReplacesAnUnwritableShardFile` and `TestUnreadableShardFileIsCountedAndRepaired` ended only at a removal. They now end when the file is replaced, with the same assertions. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** The replacement of an unwritable file needs space for one more copy of it.
