# Long runs of the simulation and of verify for 0.2.0

`scripts/simulate.sh` ran continually on the newest commit while the release was written, with new seeds each time, on a 32-core machine that other work saturated.
**98,483 schedules passed and 18 failed.** They are spread over many commits, so they say less than as many on one.

| passed schedules | count |
| --- | --- |
| in the scaled build, and in the ordinary one | 73,785 and 24,698 |
| that add and remove nodes | 9,292 |
| of the others: shortened | 60,959 |
| of the others: by profile | mixed 23,974, data-loss 18,738, proxies 11,499, write-order 10,297, barriers 6,972, passes 6,867, commands 6,028, large-index 816 |

They made 10.7 million object requests and 0.6 billion messages. Proxies answered 193,567 pages from blocks, and 23,911 operator commands were accepted.

## Failures

| seeds | failure | cause | fix and test |
| --- | --- | --- | --- |
| 10751, 12731, 1002382 | A set never healed. | Opening the journal synced only its last segment, so a later power loss dropped the unsynced link to it, and the change log had a gap. | Every replayed segment is synced. `TestKillAndPowerLossAreNeverTakenForLoss` |
| 11479, 11488 | The same. | A flipped bit in an old segment. A read of one entry accepted the cursor, a longer read refused it, and healing started over for ever. 1003386 and 1003575 had this refusal too, from one of the two causes. | An unreadable entry trims the log, and a refusal leads to the full comparison. `TestDamageInAnOldJournalEntryOnlyTrimsTheChangeLog` |
| 11996 | **A node panicked.** | A request in the batch with which a disk begins to vote used the reservations before their reset. | `TestReservationInTheBatchThatStartsVoting` |
| 111927 | A PUT got 503 from a healthy set. | Its counter was above the cutoff, but below the value that the next purge had already chosen. | `TestOldCountersConflictForEveryKey` |
| 113340, 1009753, 1016024, 1016072, 1017828, 1018747, 1020536 | **A key was listed twice, once stale.** | The child of a split moved again before it had deleted its sibling's keys, and forgot to hide them. | `TestForeignKeysStayHiddenInASecondMove` |
| 1033199 | **`NoSuchBucket` for a bucket that exists.** | A delegate with an older table scanned no set for a child that it knew only as planned, and returned nothing. | `TestEveryKnownSetHasServingSets` |
| 118122 | An upload had not expired. | The harness was wrong: days were skipped during the upload's creation, and it counted them toward the upload's age. | It now bounds the age from both sides. |

Seeds 24, 10751, 11488, 11996, 111927, 1002382, 1016024, 1020536 and 1033199 passed 30 times each at 95ed620. New kinds of fault have changed what the earlier of them draw, so the tests are the better evidence.

## Runs

| commit | seeds | result |
| --- | --- | --- |
| 0bac427 | 4,000 from 2,000 | all pass |
| a tree before its rebase | 3,000 from 10,000 | 2,896 pass; **10751, 11479, 11488, 11996, 12731** |
| 63c9d4a | 2,400 from 100,000 | all pass |
| 514e988 | 4,800 from 1,000,000 | 4,797 pass; **1002382, 1003386, 1003575** |
| ebbf8ce | 1,200 from 110,000 | all pass |
| a tree before its rebase | 400 from 30,000 | all pass |
| e30618f | 1,200 from 111,200 | 1,199 pass; **111927** |
| e30618f | 4,800 from 1,009,600 | 4,799 pass; **1009753** |
| fc9861d | 1,200 from 112,400 | 1,199 pass; **113340** |
| 7630587 | 4,800 from 1,014,400 | 4,796 pass; **1016024, 1016072, 1017828, 1018747** |
| 5f0ab53 | 1,200 from 113,600 | all pass |
| 5f0ab53 | 4,800 from 1,019,200 | 4,799 pass; **1020536** |
| 92b3e8b | 1,200 from 114,800 | all pass |
| 92b3e8b | 4,800 from 1,024,000 | all pass |
| 92b3e8b | 1,200 from 116,000 | all pass |
| 13b4ebf | 1,200 from 117,200 | 1,199 pass; **118122** |
| 92b3e8b | 4,800 from 1,028,800 | 4,799 pass; **1033199** |
| 5eabaa2 | 1,200 from 118,400 | all pass |
| c01f456 | 4,800 from 1,033,600 | all pass |
| 8cf23c3 | 1,200 from 119,600 | all pass |
| cb5aa28 | 4,800 from 1,038,400 | all pass |
| 9e57f0a | 3,600 from 124,400 | all pass |
| 1a40aa7 | 3,600 from 128,000 | all pass |
| 5b9218a | 9,000 from 1,043,200 | all pass |
| 3fa577f | 3,600 from 131,600 | all pass |
| 5a4b192 | 3,600 from 135,200 | all pass |
| a9623f1 | 9,000 from 1,052,200 | all pass |
| a7f4442 | 3,600 from 138,800 | all pass |
| 95ed620 | 3,600 from 142,400 | all pass |

The panic of 11996 also ended its batch of 100 seeds.
