# leads-11: the orphan clean-up outgrew its message

Found by an independent model that followed the leads of earlier testers.

**How it showed.** After a partition of 16 nodes under PUTs with the longest keys, no orphan of the set was ever removed.

**Cause.** The count was limited for each disk, and the union went into one request of 69 MB. Every attempt failed in the same way.

**Fix.** The union is cut to a budget of at most 4 MiB ([storage-7](storage-7.md)). The next step follows at once while every member has room.

**Tried and rejected.** The first test passed without the fix, because the in-memory network has no limit on the size of a message. It now drops larger ones.

**Tests.** `TestOrphansOfAllDisksAreRemovedInSeveralSteps` fails without the fix.

**On the real programs.** The script held in 3 of 3 runs, before gateways discarded their failed prepares. It counts aborted writes, which those PUTs no longer need.

**Cost and limits.** None known.
