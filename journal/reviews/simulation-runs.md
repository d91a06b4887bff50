# Long runs of the simulation and of verify for 0.2.0

`scripts/simulate.sh` ran continually on the newest commit while the release was written, with new seeds each time, on a 32-core machine that other work saturated.
**179,481 schedules passed and 20 failed.** They are spread over many commits, so they say less than as many on one.
7,200 of them ran after the last fix, 8c67177, and all of those passed. **The goal of 300,000 was not reached.** A schedule took 0.32 s of CPU time on average, builds included.
Batches that were stopped before their end are not counted.

| passed schedules | count |
| --- | --- |
| in the scaled build, and in the ordinary one | 134,483 and 44,998 |
| that add and remove nodes | 18,292 |
| of the others: shortened | 114,401 |
| of the others: by profile | mixed 44,092, data-loss 34,645, proxies 21,581, write-order 18,913, barriers 12,774, passes 12,617, commands 11,022, large-index 1,546 |

They made 19.1 million object requests and 1.1 billion messages. Proxies answered 348,716 pages from blocks, and 42,131 operator commands were accepted.

## Failures

| seeds | failure | cause | fix and test |
| --- | --- | --- | --- |
| 10751, 12731, 1002382 | A set never healed. | Opening the journal synced only its last segment, so a later power loss dropped the unsynced link to it, and the change log had a gap. | Every replayed segment is synced. `TestKillAndPowerLossAreNeverTakenForLoss` |
| 11479, 11488 | The same. | A flipped bit in an old segment. A read of one entry accepted the cursor, a longer read refused it, and healing started over for ever. 1003386 and 1003575 had this refusal too, from one of the two causes. | An unreadable entry trims the log, and a refusal leads to the full comparison. `TestDamageInAnOldJournalEntryOnlyTrimsTheChangeLog` |
| 11996 | **A node panicked.** | A request in the batch with which a disk begins to vote used the reservations before their reset. | `TestReservationInTheBatchThatStartsVoting` |
| 111927 | A PUT got 503 from a healthy set. | Its counter was above the cutoff, but below the value that the next purge had already chosen. | `TestOldCountersConflictForEveryKey` |
| 113340, 1009753, 1016024, 1016072, 1017828, 1018747, 1020536 | **A key was listed twice, once stale.** | The child of a split moved again before it had deleted its sibling's keys, and forgot to hide them. | `TestOutOfRangeKeysStayHiddenInASecondMove` |
| 1033199 | **`NoSuchBucket` for a bucket that exists.** | A delegate with an older table scanned no set for a child that it knew only as planned, and returned nothing. | `TestEveryKnownSetHasServingSets` |
| 1076918 | **A ready disk lacked a shard,** so a key was unreadable with one node paused. | A rebuild outlasted the restore of its running disk. Its later stripes gave the file the right size, with holes. | Only the writes of the current boot count. `TestRebuildCountsOnlyTheWritesOfThisBoot`; two attempts at a script did not reproduce it. |
| 154182 | A key was listed twice. | The harness was wrong: the bucket had one key left, so its last check repeated a complete listing as a second page. | It now writes two keys first. |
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
| 95ed620 | 7,200 from 2,000,000 | all pass |
| 750e5fc | 14,400 from 1,061,200 | all pass |
| 0736028 | 7,200 from 146,000 | all pass |
| cc8378a | 1,800 from 153,200 | 1,799 pass; **154182** |
| e24086e | 7,200 from 2,007,200 | all pass |
| defa242 | 14,400 from 1,075,600 | 14,399 pass; **1076918** |
| b25d367 | 1,800 from 155,000 | all pass |
| b25d367 | 1,800 from 2,014,400 | all pass |
| b25d367 | 1,800 from 156,800 | all pass |
| b25d367 | 3,600 from 1,090,000 | all pass |
| b25d367 | 1,800 from 2,016,200 | all pass |
| 4cbe0d4 | 1,800 from 158,600 | all pass |
| 4cbe0d4 | 1,800 from 2,018,000 | all pass |
| 4cbe0d4 | 3,600 from 1,093,600 | all pass |
| 4cbe0d4 | 1,800 from 160,400 | all pass |
| 4cbe0d4 | 1,800 from 2,019,800 | all pass |
| 8c67177 | 3,600 from 1,097,200 | all pass |
| 9a1cd41 | 1,800 from 162,200 | all pass |
| 9a1cd41 | 1,800 from 2,021,600 | all pass |

The panic of 11996 also ended its batch of 100 seeds.

## verify

### overload

38 runs at 12+4 on 16 nodes, on commits throughout the work; the last 13 had 17,000 keys instead of 30,000. Every check reached a verdict, and none found a violation. **One run failed:** a client's
two pages took more than its minute, with about 500 runnable threads on the machine. The node was refusing walks after their 20 s in the queue, and each walk of a page could wait that long
again. They now share one timeout. The log has no durations, so that this page waited twice is an inference. The 22 runs with the fix passed. The scenario still gives two pages one minute, which a slow enough machine can exceed.

### The other scenarios

Each passed on 88c4eeb or a later commit, but most on a smaller cluster than the documented one, for lack of CPU time. Several runs at 12+4 were stopped for that reason.

| cluster and load | scenarios |
| --- | --- |
| 12+4, default load | `grow-and-shrink` |
| 6+2, default load | `tokens`, `cache-volume`, `cache-loss` |
| 3+1, default load | `token-real-clock`, `churn` |
| 3+1; 2,000 keys, 100 requests and 20 pages a second | all others |

**`churn` failed once**, with the light load: disk use grew by 34 MB against a limit of 26 MB. Two thirds of the disks' content was the payload log, and the rest the journal, which is bounded. The probable cause has two parts.
At a quarter of the default rate, the load's own live keys are still multiplying between the two measurements. And the payload log may be half garbage until a minute after the last delete, while the scenario
measures after 35 s. Neither is a leak, as [churn.md](../decisions/disks/churn.md#a-constant-live-set) later showed. The same command then grew by 13 MB, and with the default load by 7 MB at 3+1 and, on an earlier commit, 2 MB at 6+2. The scenario and its limit stayed unchanged for 0.2.0, and
`churn-long` passed.
