# discards-11: old disks that look empty during a handoff leave the moved set down

**Found by** an independent model that tested the discards of disks.

**Symptom.** Just after a switch, two old nodes ran on empty directories for 8 s. After their disks were back, two new disks stayed blank, and the set answered 503 until `recover`.

**Cause.** A copy whose source was blank started to serve as a blank disk at once, which cannot be undone. Each copy decided alone, so more than P did.

**Fix.** Such a copy first serves provisionally, in memory (`disk/provisional_service.go`). It answers as a blank disk, but the first change of its catch-up fails.
A catch-up gets that far only with Q complete disks or a confirmed recovery, and only then does the copy give up its source.
If the source returns first, the disk reopens and finishes the copy.

A copy whose source stays unreachable for 10 s goes offline again, so that it can be retired. At first it did so after one failed call.
`TestRecoveryWithAllNodesLetsTheMoveFinish` then failed once, because such a disk was reopening when `recover` needed it.

**Rejected.** A prototype kept waiting copies offline. `recover` needs every disk online, so its dry run was refused, and a confirmed one had to release the copies of all sets.

**Test.** `TestHandoffResumesWhenBlankSourcesReturn`, which includes the dry run, fails without the fix. The script held in 3 of 3 runs.

**Cost.** A copy whose source is really lost waits for one attempt of its catch-up before it is rebuilt.
