# commits-2: a renamed node cannot return to its former machine with the former cluster file

**Found by** an independent model that tested the latest commits. The fix of [tables-1](tables-1.md) caused it.

**Symptom.** The former machine exits at its start, with an error that names the `name` to set. Nothing is lost.

**Cause.** The table has the new name, so the machine is taken for one with an outdated cluster file.

**Fix.** Such a machine closes its drives, and runs without them for up to 30 s. It proposes a table with its name, and starts again once that is decided. Three conditions tell a return from an outdated file:

- The proposal uses no relay, so a quorum of the set with hash 0 must have this machine in their cluster files.
- Nothing answers at the address in the table. Otherwise the machine exits at once.
- Each of its sets has `Q` healthy disks without it. So at most `P` disks of a set lack data. The first version asked only for voting disks, which let a second machine return before the first had rebuilt its shards.

**Rejected tries.** Accepting the machine because its own table has its name would serve old data to a gateway that also has the outdated file. Undoing tables-1 would bring back a silent loss.
A list of former names in the table would stop a set whose current drives all move back together.

**Tests.** `TestFormerHostNeedsAStoppedSuccessorAndHealthyQuorums` has the last two conditions. The script held in 3 of 3 runs. `TestAddedNodeMovesToAnotherMachineAndReturns`, added later, covers the restart on real processes, and fails without it. Since [owners-5](owners-5.md), these rules compare hosts instead of names.

**Cost and limits.** More than `P` former machines of a set cannot return together: that would be a rollback of the set. They exit after 30 s. Copy the current drives back instead.
