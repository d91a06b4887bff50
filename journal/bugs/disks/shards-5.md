# shards-5: with a node down, re-encoded objects were not freed

**Found by** an independent model's test of 0.4.0.

**Symptom.** Large objects were archived or completed during an outage, and then removed. 150 s later, each running disk still had all their files.

**Cause.** The first attempt prepared links to the old files, found too few holders, and was abandoned. Only the orphan clean-up dropped that prepare, and it does not run while a disk is absent.

**Fix.** The write discards its superseded attempts when it ends. After a failure it keeps those whose own files a repeated commit would link. An attempt that follows a sent commit is left to the clean-up (I4).

**Test** that fails without it: `TestReencodedObjectIsFreedWhileADiskIsAbsent`. The script held in 3 of 3 runs.

**Cost.** One call to each disk for each superseded attempt.
