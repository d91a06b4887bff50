# growth-1: after a split, any set without a quorum fails every access key

**Found by** an independent model that tested growth.

**Symptom.** After growth from 4 to 8 nodes, two nodes of the set without hash 0 stopped. Every request with a stored key got 503.

**Cause.** The scan of the keys named the initial set 0, which stands for all its descendants. Only the one with hash 0 stores them.

**Fix.** The scan names that set. The other scans of one set take its id from the current table, and so depend on a sibling only if the set is replaced during the call.

**Test.** `TestAccessKeysNeedOnlyTheSetWithHashZero` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None.
