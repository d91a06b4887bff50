# renames-1: a node returned to its former machine while a handoff needed the newer one

**Found by** a model that read the code, as a lead. The simulation showed it; it was not tried on real processes.

**Symptom.** The node's former name was restored although a set without a quorum awaited the handoff of a disk on the newer machine.

**Cause.** `RestoreName` checked the sets that have a disk on the node. After a switch, a source belongs to no such set.

**Fix.** It also checks the children of each unfinished handoff that has a source on the node.

**Test.** `TestFormerNameNeedsHealthyQuorumsAfterASwitch` failed before the fix.
