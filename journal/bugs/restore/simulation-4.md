# simulation-4: a running disk answered from the tables of a restored directory

**Found by** the long simulation, in seed 18007725 of the scaled build at 5fa2ad3. The other 7,999 schedules of that run passed.

**Symptom.** A backup replaced the directories of one running node. Within the 400 ms before the health check noticed, that disk reported no record of a stored key, with a floor above its version. Reads took that for a purged delete, and answered 404.

**Cause,** inferred from the trace. Pebble opens tables on demand, and the older index had intact tables of the same names. Only changes of directory entries checked the directory first.
The seed passed in 48 reruns before the fix, so it cannot confirm that.

**Fix.** After opening a table, the disk checks that its path still leads to its own directory.

**Test.** `TestRunningDiskOpensNoTableOfARestoredDirectory` fails without the fix. It shows the open, not the wrong answer. No run on real processes has shown the bug.

**Cost.** One `stat` for each opened table. A backup that is written over the files in place keeps the lock file, and is not noticed in this way.
