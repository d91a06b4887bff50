# tools-7: a proxy panics after a cold start

Found by an independent model that tested the clients and connectors.

**Symptom.** After a restart of all nodes, a running proxy closed the connection of every listing of a bucket with 500,000 keys.

**Cause.** The fix for [operator-1](../listing/operator-1.md) added the history id to the key of a view, but not to the order of the B-tree of slots. Its tests had too few blocks for a second level of that tree.

**Fix.** The order compares all three fields.

**Tests.** `TestViewsThatDifferInOneFieldShareNoSlot` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** None. No release had the bug.
