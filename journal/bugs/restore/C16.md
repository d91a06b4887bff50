# C16: an emptied node adopts a superseded table (open)

Found by reading, in the [review of table histories](../../reviews/review-table-histories.md).

**Symptom.** After a recovery, an emptied node first reaches only nodes that were given up and do not know it. It adopts their table, and goes out of service when it meets the cluster. It must be emptied again. No data is lost.

**Cause.** Until that contact, its disks and messages equal those of a run without the recovery, in which it must adopt the table.

**Failed attempt.** A prototype let a superseded node that stores no disk switch to the winning table in place. The first run of the simulated recoveries panicked in `GetDescendants`: a read in progress named set 1, which the winning table lacks. Keeping the old sets known would instead give one set id two ranges after the next move (I15). A switch therefore needs a new process, which is most of the manual's remedy.

A second prototype had a node that started empty, and has no disk in the superseded table, write the winning table to its drives. In the simulation it rejoined after a restart, without being emptied.
It did not if it had restarted once before it met the cluster, because nothing stored shows that it never had data. It also leaves out every node that the superseded table gives a disk. It was discarded: it overwrites the one record that keeps two histories apart (I17), and saves one manual step in only some cases.

**Test.** `TestKnownBugEmptiedNodeAdoptsASupersededTable`.
