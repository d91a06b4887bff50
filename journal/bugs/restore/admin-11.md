# admin-11: a drive that a recovery gave up returns

Found by an independent model that tested the operator's tools; admin-10 has the same cause.

**Symptom.** After a recovery without survivors, one old drive was put back. Before the first purge its records spread, and replaced a bucket with 100 acknowledged objects. At any time, its higher boot numbers made all intact disks count as older copies, which took the set down.

**Cause.** Only the floor of a later purge separated the old disks from the recovered set, and boot numbers start again without survivors.

**Fix.** Each disk stores the last recovery that it has joined, and the last that it has finished. Every survivor joins in the registration, before any disk can finish. A disk that has not joined a finished recovery is no source and no survivor. Once the others have a quorum it forgets its boots and cursors, and catches up as a blank disk.

A second recovery may have lost every disk that knows of the first. So each sync mark has its disk's last finished recovery too, and `recover` is refused if a survivor has not joined it. It does not discard that drive, which may be the last with any data.

**Rejected and failed tries.** One field would not do: a survivor that keeps voting finishes no catch-up, and marking survivors alone would condemn the old drives after an abandoned recovery.

**Tests.** `TestExcludedDiskRevivesNothingAndStopsNoOther` and `TestSecondRecoveryRefusesAnExcludedDisk` fail without their fixes. Both scripts held in 3 of 3 runs.

**Cost and limits.** Two more fields in a disk's state. If all of a set's old drives are put back together, they serve their old state.

## The set's cache directories are lost too

**Symptom.** With two sets, all machines of one were lost twice, and two drives from before the first recovery were present at the second. It listed 18 of 40 deleted keys again, and its report called the list complete.

**Fix.** A recovery has always written a fence into every other set. Once it has finished, it writes its record there too, with the set's hash range, which outlasts splits. A set that is recovered later receives those records with its own.
A survivor is refused if it has neither joined the last recorded recovery of its range nor holds its fence. A disk with that fence has caught up since, as after an operator has put all the old drives back.
Emptying the cache directories no longer lifts the refusal, so `--use-given-up-disks` does: such a drive may be the last with any data.

**Rejected tries.** The first fence cannot be the evidence: it precedes the registration, so the repetition of an interrupted command would refuse its own survivors. The placement table cannot take a record while the set with hash 0 awaits its own recovery.

**Tests.** `TestOtherSetsRevealAnExcludedDisk` fails without the check. `TestRecoveryAcceptsDisksThatHaveServedSinceTheLastOne` guards against a wrong refusal. The script `recovery/2` showed the bug before the fix, and held in 3 of 3 runs.

**Cost and limits.** One more write to each set. The set's coordinator [repeats it](rejoins-2.md) after an interruption. It is missing if the first command ran on an earlier release.
If every set and cache directory is lost, no disk knows of the first recovery, so the run equals a first one with that survivor, and no fix is possible: `TestKnownBugSecondRecoveryTrustsAnExcludedDisk`.
