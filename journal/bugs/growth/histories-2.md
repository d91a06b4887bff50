# histories-2: the collector deleted the salvaged payloads of a moved disk

**Found by** an independent model that ran the history check.

**Symptom.** Two moved disks of a 3+1 set lost their MANIFEST. The dry run of `recover` listed no loss, and `--confirm` then lost all 200 objects. It needed a slow open: the script delays one directory sync by 1.7 s.
The history check met it once in 34 discards without a delay, where the peers healed the disk. 0.3.0 and 0.3.1 have it.

**Cause.** The maintenance started before the open had adopted the old payload files and loaded the stage of the salvage. A subdirectory with a new index looks like the copy of a move, whose collector runs without a vote.
It found no location in the empty index, and removed every file.

**Fix.** The maintenance starts last in `openDisk`. That also closes the window of a restart during a scan, and the removal of the quarantine on a full drive, both seen only by reading.
Setting the stage earlier, as the finder proposed, would have left the last one open.

**Test.** `TestSlowSalvageOfAMovedDiskKeepsItsPayloads` fails without the fix. The script held in 3 of 3 runs.
