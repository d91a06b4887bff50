# owners-5: a machine that takes the address of an added node does not start

**Found by** an independent model that tried to break the fixes of renames and state directories.

**Symptom.** Each of 6 machines got the next one's address. Three exited with the advice to restore the order of the entries, and all reads got 503.

**Cause.** A name defaults to the host, and `CheckMembership` takes a name at another index for a changed order.

**Fix.** `init` and `cluster add` write `name`, and the name of an added node is permanent. A change of `host` is then no rename. A file of an earlier release has no names, so its operator adds them before a change of host; a node that exits says which name to set.

**What that replaced.** A node with an unknown name used to be either renamed or another machine from an outdated file, and its drives had to prove which. Now it is always the second. Deleted: that proof with its refusal of late empty drives ([rejoins-6](rejoins-6.md), tentative-3), and the report of a late drive's entry ([commits-3](commits-3.md)). A peer whose file has another name dials the table's address, which keeps [placement-4](placement-4.md) fixed.

**A wrong guess.** The plan was to delete all of the code for renames. But a rename also marked the previous machine as a former one, whose drives are older copies. By reading, without that the script `recovery/1` would again get 404 for acknowledged objects. So the table records the *host*, and the rules of [recovery-1](recovery-1.md) and [commits-2](commits-2.md) compare hosts. They now also protect nodes with an explicit name, which had none of this.

**A failed try.** The second dial, to the address in the table, was deleted too. Peers with the former file then refused the newer machine, it looked stopped, and the script of [commits-2b](commits-2b.md) showed its bug again in 1 of 1 runs. That dial is back, for a node whose host differs.

A machine records its host only once one of its disks is complete. Otherwise four blank machines would make the four with the data former ones, as in rejoins-6.

**Tests.** `TestWrittenNamesOutlastAChangeOfHosts` and `TestClusterFileAgainstThePlacementTable` cover the names. `TestMachinesWithBlankDrivesRecordNoHost` and `TestHostIsRecordedOnceALateDriveIsMounted` fail without the condition on disks. The scripts `owners/5`, `recovery/1`, `tables/1`, `commits/2` and `commits/3` held in 3 of 3 runs.
