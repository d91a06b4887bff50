# commits-2: a renamed node cannot return to its former machine with the former cluster file

**Found by** an independent model that tested the latest commits. The fix of [tables-1](tables-1.md) caused it.

**Symptom.** The former machine exits at its start, with an error that names the `name` to set. Nothing is lost.

**Cause.** The table has the new name, so the machine is taken for one with an outdated cluster file.

**Open.** Accepting it because its own table has its name was considered and not built: by reading, it would then serve old data to a gateway that also has the outdated file.
Undoing tables-1 would bring back a silent loss.

**Avoidance.** With the former `host` and the newer `name`, the machine became ready and the cluster healthy (one run). The manual now has that step.

**Test.** The script is an expected failure.
