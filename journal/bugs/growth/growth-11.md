# growth-11: `cluster pause` does not stop a copy of large objects

**Found by** an independent model that tested growth.

**Symptom.** After the pause, the new node copied at its full rate for the 33 s that the script watched.

**Cause.** A copier checked the pause only between passes, and a pass lasts at least one object. The deletion of whole old disks never checked it.

**Fix.** A pass waits before each batch of payloads and each 1 MiB of a shard file, unless its set has switched. Old disks stay during a pause.

**Tests.** `TestPauseSuspendsTheCopyOfALargeObject` and `TestPauseSuspendsTheDeletionOfOldDisks` fail without the fix. The script held in 3 of 3 runs.

**Cost.** None. The deletion of a whole disk is still not throttled.
