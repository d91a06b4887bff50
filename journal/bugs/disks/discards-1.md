# discards-1: partial rebuilds hid intact shard files

**Found by** an independent model that looked for discards of intact data.

**Symptom.** The shard directories of two disks were inaccessible for 2 s, and one PUT failed. All 12 objects then stayed unreadable, although their files were intact.

**Cause.** The failed PUT started a new generation of directories. Both disks rebuilt into it, and each partial file hid the intact one that the other rebuild needed.

**Fix.** A rebuild into a later generation writes a staged file ([discards-2](discards-2.md)). A read that fails also tries the earlier generations, which uncovers the files that earlier releases have hidden behind short ones.

**Tried and rejected.** The fallback alone is not enough, because a read of a hole succeeds.

**Tests.** `TestPartialRebuildDoesNotHideAnEarlierGeneration`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** One `stat` for each rebuilt block, on a disk with several generations.
