# tables-1: the former machine of a renamed node stands in for it

Found by an independent model that tested the fixes of restores and recoveries; tables-3 has the same cause.

**Symptom.** Added nodes moved to other hosts. Their former machines booted during an outage of the new ones, and served old data: 84 of 160 GETs got 404, and 18 of 40 acknowledged PUTs were lost. In tables-3, a drill that reused such a machine deleted the original's objects.

**Cause.** The address in the placement table stayed valid for good, as a guard against [outdated cluster files](placement-4.md). No rename ever reached the table.

**Fix.** A node whose own drives have its entry under another name decides a table with its new name and address, once the cold start is recorded. That ends the former address on every node. A caller that runs at a former address and has itself dialed one is refused at once.

**Rejected try.** Each peer could forget the former address when the new one answers, but a restart during the outage would lose that knowledge.

**Tests.** `TestRenamesOfAddedNodesReachEveryTable`, and `TestCopyOnAFormerMachineIsRefused`, which fails without the fix. Both scripts held in 3 of 3 runs.

**Cost and limits.** One table for each renamed node. The former address is valid until the renamed node has run once beside a quorum of the set with hash 0.
