# A restore of only the sets without hash 0 was accepted as a move

**Found** during the design of [the command](../../decisions/restore/restore-command.md), and first only documented.

**How it showed.** In the simulation, one of two 3+1 sets was restored on nodes without sync marks, while the set with hash 0 kept running.
`restore --confirm` succeeded, and 6 to 11 of 24 acknowledged keys answered 404, while the other set served its later keys.

**Cause.** Without sync marks, the only evidence is the number of cold starts that the copies have missed. A move misses none if the other nodes keep running, and one if they restart.
This restore has the same counts, and the command assumed a move.

| option | verdict |
| --- | --- |
| A lower threshold for the missed cold starts | Cannot work: a move and a restore both have 0 or 1. |
| Accept a move only if sync marks confirm it | Not built. A move to new machines has no marks either. |
| The set with hash 0 records the boots of every other set | Not built. It needs a new record and a write at each boot, and misses a backup of running nodes. |
| **The operator declares the move** | Chosen. The documented command for a move already has `--keep-access-keys`, and that for a restore does not. The flag had no effect while the set with hash 0 was current. |

**Fix.** If the set with hash 0 is current and another consists of copies, the command refuses without that flag, and names both remedies. The repetition of an interrupted restore is exempt.

**Limit.** With the flag, such a restore is still accepted.

**Tests.** `TestRestoreOfOnlySetsWithoutHashZeroIsRefused` has both counts, and a broken variant. `TestKnownBugPartialRestoreIsAcceptedAsAMove` shows the limit.
