# Final check of the promises

A model that wrote none of the code listed the promises, recorded histories under faults and load, and checked them.
One 32-core AMD EPYC machine, tmpfs, `--seed 7`, the default load and 30,000 keys. Four or five clusters ran at once, each on 6 to 10 cores
that other work also used, at a load average of 85 to 165. No history has a violation of G1 to G5. The other failures are listed below; those of `overload` and `churn` were closed later ([fault-tests.md](fault-tests.md), [churn.md](churn.md)).

## Promises

| promise | checked by |
| --- | --- |
| G1: an acknowledged write survives the loss of P disks, also if others were unreachable; keys are linearizable | `unreachable-then-lost`, `replace-every-disk`, `restored-disk`, `swapped-disks`, `bit-flips`, `kill-all`, `paused-gateway` |
| G1: beyond parity the answer is 503, cached or not, and service returns with the disks | `beyond-parity`, `wiped-set`, `partition` |
| G2 to G4: a pass is complete, ordered, without repeats and fresh; no empty common prefix; all without trust in clocks | every scenario |
| G5: tokens outlive restarts and cache loss; corrupted and expired ones get 400 | `tokens`, `cache-loss`, `cache-volume`, `kill-all` |
| 99% of requests succeed on the other nodes while at most P disks are out | every scenario. In round 1, no request failed in any phase that expects availability |
| A full cluster answers 507; overload gets 503; a local node stays within 512 MiB | `full-disks`, `overload`, `stalled-clients` |
| Disk use stays flat under churn | `churn`, and two longer runs |
| A retired disk lets its set purge, and revives nothing | retirement script |
| `recover` changes nothing without `--confirm`, and names exactly the lost objects | recovery script |
| `dev`: ports, `dev.json`, `/-/ready`, `command`, no restarts, signals, reopening, emptied disks | contract script |
| The README's commands work on two cores | fresh clone |

## Runs

12+4 on 16 nodes unless stated.

| round | commit | runs | result |
| --- | --- | --- | --- |
| 1 | 058fa76 | all 24 scenarios of `all` | 22 pass; **`unreachable-then-lost` and `churn` fail** |
| 1 | 058fa76 | two groups (16 nodes, 6+2): `kill`, `pause`, `partition` | pass |
| 1 | 058fa76 | contract script, 8 nodes, under `verify`'s load | **`/-/ready` fails**; the rest passes |
| 1 | 058fa76 | retirement by command and by timeout, two groups, under `verify`'s load | pass |
| 1 | 058fa76 | `recover` after 3 and then 5 of 8 disks were emptied, with warm caches | pass: the 155 and 521 reported objects were exactly the unreadable ones |
| 2 | c827527 | `unreachable-then-lost` | pass |
| 2 | ba7a4cc | `bit-flips`, `replace-every-disk`, `random`, `restored-disk`, `swapped-disks`, `wiped-set`, `beyond-parity`, `full-disks`, `stalled-clients` | pass |
| 2 | ba7a4cc | `paused-gateway`, `overload` | **both fail** |
| 2 | ba7a4cc | two groups of 12+4 (32 nodes): `kill`, `pause`, `partition`; nine groups of 3+1 (36 nodes): `partition`; 6+2 on 4 nodes: `quick`, `swapped-disks` | pass |
| 2 | ba7a4cc | contract script; README on two cores: `bench demo` (38 s), `go test ./...` (204 s), build, `dev` on another port, its AWS CLI line | pass |
| 3 | c8fa0ca | `quick`, `paused-gateway`, `churn`, `cache-volume`, `tokens`, `kill`, `pause`, `partition`, `clock-skew`, `kill-all`, `cache-loss`, `small-cache`, `slow-disks`, `terminate`, `restored-disk` | pass |
| 3 | c8fa0ca | `overload`, with heap profiles | **fail** |
| 4 | c8fa0ca and the change of aef9e25 | `quick` | pass |
| 4 | the same | `overload` | **fail**, by 1 MiB |

Round 1 checked 3.1 million operations, 10,447 complete passes and 70 million listed entries. A second checker, 100 lines of Python that compare
intervals and share no code with `verify`, found no violation in 12 of the histories. It reported each of four kinds of fault planted in one.
The scripts were temporary, and are not in the repository.

## Failures

| failure | cause | fix |
| --- | --- | --- |
| `/-/ready` was 200 just after a running node's disk was emptied, so a caller could take that for the end of healing | the directory was checked every 400 ms | product: the request checks it |
| `unreachable-then-lost`: a restarted disk was still healing after 3 minutes | a failed write had 11 of 12 shards, P disks were down, and the rebuild of prepares assumed that this disk might have lost one | product: only a disk that was blank assumes that. The saved disks reproduced it |
| `churn`: disk use grew by 29 MB, against a limit of 26 MB | the 16 change logs were still filling their 32 MiB, and shard files in their grace period move the total by 100 MB or more | **none**: the test is unchanged, and its limit is within the noise at 12+4. Its later pass proves little |
| found through that: after 2.2 million keys were written and deleted, one empty disk's index held 393 MiB and was growing | tables of the trimmed log hardly overlap, so Pebble did not compact them | product: a compaction after each 32 MiB trimmed. The same load then kept the index at or below 71 MiB |
| `paused-gateway`: a required DELETE timed out | test: it was sent to the paused gateway | the same deletes go to the running nodes. A second model reviewed the change |
| `overload`: 570 MiB resident, and 586 MiB in a profiled run; 499 MiB in round 1 | 218 MiB were buffers of inline uploads, which `bytes.Buffer.Grow` doubled when parity was added | product, **incomplete**: exact allocation gives 513 MiB, against a limit of 512. Inline uploads are limited by count and not by bytes, and RPC buffers held another 75 MiB |

Wrong guess: the first fix for the stuck disk dropped the allowance for a lost shard altogether. A wiped disk would then have given up on a
write during a short outage of P others. Another: that the change log's bound explained all of the growth under churn.

`docs/guarantees.md` promised 503 within about 15 s from a silent set. Listings took up to 23 s, and it now says so.

## The change to `swapped-disks`

It is as strict as before. One phase, which held the read of every key and the recovery, became two that each require 99%, and an empty one is gone.
The same commit lets a 503 that arrives after an outage phase count as that phase's required refusal. The second checker requires one within the phase, and found it.
With one disk on each node the scenario cannot swap within a node, so it also ran with two.

## Not covered

- `token-real-clock`, and `fsync`: local kills keep the page cache.
- Only round 1 ran every scenario on one commit. Rounds 2 and 3 together repeat each of them.
- The checks beyond parity accept a timeout in place of 503, since the paused nodes are asked too.

## Afterwards: the overload failure

- Lowering the local nodes' memory limit from 480 to 440 MiB made it worse: 634 MiB, and the run did not finish in 170 s. Reverted.
- Uploads of 32 to 256 KiB now have an admission pool of their own, an eighth the size. One run of `overload` then passed at 509 MiB; a 100 s limit on the command interrupted it after its last phase. The other scenarios were not repeated on this change.
