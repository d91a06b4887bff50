# procedures-9: `restore` advised a second restore of a cluster in service

Also operators-5.

**Found by** an independent model's test of 0.4.0. Another model found operators-5.

**Rule.** Advice to restore needs disks that show a restore in progress, and says what it discards. Any other advice keeps the data.

| case | cause | fix |
| --- | --- | --- |
| A node returned that had missed the restore. The advice destroyed 20 of 20 new objects. | Every conflict of histories got the same advice. | Unless a set has more than `P` copies, the side with voting disks is kept, and the other is to move its files away. If both or neither vote, nothing is to be emptied yet. |
| A cluster that was never restored lacked disks, and `status` sent the operator to `restore`. Found by reading. | The same advice, without any copy. | It names the absent nodes and `recover`. |
| operators-5: an interrupted restore was refused for good, as partial, after an absent node had started. | That node's sync marks were examined before the evidence of the first attempt. | The order is reversed. |
| `restore --confirm`, `status` and the manual advised another restore for lost objects. Found by reading. | The cluster was in service by then. | Only the dry run does. The others advise an upload of those objects. |

**Tests** that fail without it: `TestRepeatedRestoreAdvisesToEmptyOnlyTheNodeThatMissedIt`, `TestRestoreOfAClusterWithoutCopiesAdvisesNoRestore`, `TestInterruptedRestoreIsRepeatedAfterTheStartOfAnAbsentNode`. The last row has none. Both scripts held in 3 of 3 runs.

**Wrong guesses.** The majority is not always the side to keep: nodes that were added after the backup can outnumber the restored ones. The first test of operators-5 passed without the fix, because its one remaining copy caught up by itself.

**Cost.** None.
