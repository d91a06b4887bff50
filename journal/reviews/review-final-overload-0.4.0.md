# Review of admission, background work and the last changed tests

The reviewer wrote none of this code. It read `s3api/admission` and its use, the repeat budget, `cluster/background`, and the changes to healing and moves after acb8e4a2.
All runs were on a saturated machine with 32 cores, so they show answers and counts, and no speed. Nothing lost data or gave a wrong answer.

## Fixed

| fault | cause | test |
| --- | --- | --- |
| Over TLS, the small PUTs of boto3 bypassed the limiter. `init --hosts` turns TLS on. | They have no `Content-Length`, so they took slots of `large_transfers`. The pool now follows `x-amz-decoded-content-length`, which the reader of the body enforces. [transfers-1](../bugs/writes/transfers-1.md) had fixed the same assumption in one other place. | `TestUploadWithoutContentLengthIsAdmittedByItsDecodedSize`, `TestChunkedUploadThatIsRefusedAfterItsBodyGetsSlowDown` |
| One small write let a move copy an object of any size without yielding. | Any positive credit exempted a whole page. A page now yields if one of its shards exceeds the credit by more than 1 MiB. | `TestSmallWritesDoNotExemptALargeObjectFromThePacingOfAMove` |
| A plan could need the space that the disks keep free, which a copy cannot use. | On a shared file system with under 80 GiB available, 5% can be less than the disks' reserve of up to 4 GiB. The planner now keeps the larger of the two. | `TestPlanLeavesTheReserveOfTheDisksFree` |

600 boto3 threads wrote to one of 8 nodes over TLS. Before the fix, the limit of small writes stayed at its idle value, and nothing was queued. After it, the limit was 165 to 259, up to 227 requests waited, and none was refused.
In four alternating pairs of runs, the build with the fix acknowledged 0.60, 0.78, 0.83 and 1.31 times as many PUTs, while the unchanged build itself varied by a factor of 2. A cost is therefore neither shown nor excluded.
One of 22,159 PUTs with the fix ended with a TLS error and stored nothing. Its cause was not found; a client that stalls for 1 s in a full pool is now evicted, as without TLS.

## Faults under load

8 nodes of 6+2 ran on 4 cores for 75 or 100 s: twice directly, and twice through a proxy with `s3.max_requests` at 64.

- **Clients:** 1,200 writers in a closed loop, 200 that cancel after up to 3 s, 500 that stall in their bodies, 40 directory listers, 4 steady writers, and `shardwalk verify`.
- **Faults, during that load:** one node was killed and one paused; the first returned with an empty disk; two nodes were added; the second was killed during the move.
- **Check:** after the move, two other nodes were killed, and every listed object of the writers was read.

| answers, in all four runs | count | result |
| --- | --- | --- |
| acknowledged PUTs | 128,677 | Each had its content, unless a DELETE had followed. No acknowledged DELETE was undone. |
| PUTs and DELETEs with `SlowDown` | 29,264 and 1,320 | None took effect. |
| stalled uploads | 41,576 | None was stored. |
| `verify` | 63,893 operations | no violation |

Every rebuild and move ended. No write was refused directly after the load. In one proxied run, those writes took a median of 1 s; that did not recur, and the machine's load may explain it.
60 paced schedules and 15 paced schedules with moves passed in the simulation, from seed 7000.

## Read, without a fault

- **Listing the prepares again.** A write that leaves the list is in the same state as one that ended before the first list. No test covered a page whose end shifts between two lists. `TestHealingAttemptsEveryPrepareWhileItsPagesShift` now does, and catches a variant that keeps the first end.
- **The comparison by range digests** takes the own disk's run only for an equal digest, and only up to the lower end. Its wait for the digests ends, because every open starts that scan. That scan yields to clients even if the set has no quorum, by at most 2.5 s for each million records.
- **A move's first pass can lose its cursor,** presumably when the source learns of the move later than the target and so does not retain its log. It costs that one pass.

## Changed tests

| test | verdict |
| --- | --- |
| shared walks in `TestGridSurvivesTheLossOfEachRack` | **Sound.** It bounds the concurrent calls, which is the rule, and has a broken variant. It no longer bounds consecutive walks; the bound on the group walkers' calls still does. |
| the watchdog | **Sound.** The longest stall of 992 nodes counted as 28 s of the 120, and that test runs alone. |
| `TestNodeWithAllLinksServesDuringPartitionsOfTheGrid` | **Stricter** than at acb8e4a2, where it listed nothing. A page may take 90 s in four of five patterns, which is the open bug grid-split-groups. |
| slow completions in `verify` | **Sound.** Only a completion of 10 s or more may lack its id. The checker takes the id from a read of the same content, and otherwise reports every later listing. |
| `TestRebuildYieldsOnlyToClientsAndEnds`, 1 s instead of 3 | **Sound.** The share has grown fourfold. The rebuild takes 0.12 to 0.18 s without clients and 1.7 to 2.1 s with them, so the bound separates both. |
| the failed conditional write, relayed writes with partial links, `TestWideSeeds`, requests across a switch, the fixtures | **Stricter.** |
| mutations, the replaced completion, the renames | As strict as before. |

## Repeated runs

14 new or changed simulation tests passed 25 runs each. The new tests of other packages passed 20 runs each, except those of `replication/walk`, whose repetitions reached the review's limit of 4 minutes without a failure.
`TestPacedMoveOvertakesAnImportOfScatteredKeys` has the smallest margin. In 190 runs its switch came in round 62 or 63, or in 16 of them, after the lost cursor above, in round 83 or 84. The bound is 90.
Without the credit there is no switch by round 240.
