# storage-7: refused PUTs exhausted full drives

Found by an independent model that tested storage.

**How it showed.** With two of four drives full, about 12,000 PUTs that got 507 used up their reserve and ballast. Both disks went offline for good. With one full drive, the records of successful PUTs did the same to it.

**Cause.** A refused PUT left prepares on the other disks. The clean-up stored a mark with the key of each on every disk for 24 hours, without any check of space. Separately, a full disk must store the record of every successful write.

**Fix.** Four parts:

- A gateway discards the inline prepares of a first phase that failed. That write id is never committed, so it needs no mark. The repeated prepare before a direct commit is never discarded, because a relay may have committed it.
- Each disk reports how many bytes of marks it can take, and a clean-up adds no more than the fullest member allows.
- No journal entry outgrows its file on an exhausted drive ([C12](C12.md)).
- A member that has had no space for records for 30 s stops voting, if Q others have space. It then counts as absent, can be retired, and catches up when it has space.

**Tried and rejected.** With only the budget, the disks stayed online, but after a restart they stayed `healing`, because they tried to rebuild the orphans. With only C12's fix, a single exhausted disk no longer went offline. That was worse: it kept voting and refused write-backs, so no restarted peer became ready. The last part answers that. Folding marks early was rejected, because the bound on write ids also refuses every older upload.

**Tests.** `TestRefusedPutLeavesNothingToMarkOrRebuild`, `TestOrphanMarksLeaveFullDrivesTheSpaceForDeletes` and `TestExhaustedDiskDoesNotStopItsSet`. Each fails without its part.

**On the real programs.** The script held in 3 of 3 runs with the budget alone, and in 3 of 3 with all parts.

**Cost and limits.** A member without room for marks suspends the orphan clean-up of its set, though not purges. An exhausted disk counts against the parity until deletes make room ([drives-1](drives-1.md)). Preventing that would mean refusing a set's PUTs because of one drive.
