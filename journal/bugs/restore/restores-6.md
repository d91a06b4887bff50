# restores-6: `lifecycle resume` made `restore` refuse the next group's move

**Found by** a model that tested the fixes after 0.4.0. The fix of [procedures-4](procedures-4.md) had put it into the documented procedure.

**Symptom.** Expiry was resumed while a second group was stopped for its move. `restore` refused that move, and advised to restore a backup on every node.

**Cause.** The check for a table with other sets compared versions, which a pause, a resume and `--delete-lost` raise too.

**Fix.** If the table set is not among the copies, a digest of the sets, moves, branches and restore id decides. `--keep-access-keys` is still required. If the sets have changed, the refusal first says how to repeat a move. The restore of a whole cluster still compares versions.

**Test.** `TestMoveIsAcceptedAfterATableThatKeepsTheSets` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One field in a survey. A changed version no longer reveals the restore of only some sets that is wrongly declared a move.
