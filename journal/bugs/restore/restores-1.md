# restores-1: one outdated node hid the restart of its group

**Found by** a model that tested the fixes after 0.4.0. It is a variant of [procedures-10](procedures-10.md).

**Symptom.** A node missed one start of the cluster. The groups were then copied in turn, and `restore` accepted the mix, with 18 to 24 of 40 keys.

**Cause.** A node took any cluster restart other than that of its own saved table as later than its group's stop, and its peers inherited that conclusion.

**Fix.** Offers carry the saved restart. The current one counts only if no node of an answering quorum has started with it. A node without a table follows the same rule.

**Rejected.** Comparing the numbers: an emptied node can keep a table from after a restored backup, whose number is higher.

**Test.** `TestRestoreRefusesAGroupThatWasCopiedWithAnOutdatedNode` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One exchange with the set's nodes at each start of a node outside the table set, and one field in an offer.
