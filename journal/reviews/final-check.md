# Final check of the promises

Twice, a model that wrote none of the code listed the promises, recorded histories under faults and load, and checked them.
No history has a violation of G1 to G5. The [first check](#first-check) found other failures, all closed since. The
[second check](#second-check), at 2fb7743 after those fixes, found none.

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

## Second check

Commit 2fb7743, `--seed 4093`, each local cluster alone on an 8-core AMD EPYC VM. Every run was made once. **All 50 pass**: 8.5 million operations,
27,159 complete passes and 207 million listed entries. No scenario was skipped, and none had a failed request in a phase that expects availability.

| cluster | load | scenarios | high-rate windows |
| --- | --- | --- | --- |
| 12+4 on 16 nodes | default | all 27, with `quick` and `token-real-clock` | |
| two groups of 12+4, 32 nodes | default | `kill`, `pause`, `partition`, `small-cache`, `random` | |
| 12+4 on 16 nodes | `--rate 8000 --clients 128` | `kill`, `pause`, `partition`, `small-cache` | 0.1% |
| 6+2 on 8 nodes | `--rate 8000 --clients 96` | the same four | 85% |
| 12+4 on 8 nodes with 2 disks each | `--rate 8000 --clients 128` | the same four, `random`, `kill-all`, `paused-gateway`, `restored-disk` | 56% |
| 16 one-core VMs, two sets of 12+4: run 1 | `--rate 1500 --clients 64`, 400 s | below | 0% |
| the same: run 2, `retire_after` of 12 s | `--rate 3000 --clients 64 --seed 4094` on two gateways, 270 s | below | 22% |

The last column is the share of a gateway's half-second windows with over 125 writes a second, at which it takes a relay of its own. It comes from
the histories; the switch itself was not observed. Wrong guess: that 16 nodes on 8 cores would reach that rate. The 8-node runs were added for it.

`overload` peaked at 449 MiB and `stalled-clients` at 310 MiB. `churn` grew by 4 MB of the 26 allowed, and `churn-long` by 54 MB of 264.
The slowest 503 in `beyond-parity` took 24.6 s, against the documented "about 25 s".

### Real machines

Requests that began and ended in the window, on the nodes without the fault. A partial partition separates two subsets, and the other nodes reach both;
all gateways count for it.

| run | fault | succeeded | failed | slowest, s |
| --- | --- | --- | --- | --- |
| 1 | 4 nodes lose power and return | 33,371 | 0 | 2.3 |
| 1 | 4 are partitioned | 14,314 | 0 | 1.9 |
| 1 | all lose power during that partition, and only 12 return, the partitioned 4 among them | service after 2.2 s | | |
| 1 | the other 4 return with empty disks | 43,983 | 0 | 4.6 |
| 1 | 4 cannot send | 10,893 | 0 | 1.5 |
| 1 | directly afterwards, 4 others cannot receive | 9,093 | 3 | 5.8 |
| 1 | directly afterwards, a partial partition of 3 and 3 | 14,546 | 1 | 5.9 |
| 1 | a partition of 5 and 11, from 3 s after it began | 0 | 556 | 20.2 |
| 2 | 4 are partitioned, are retired and return | 44,016 | 0 | 2.7 |
| 2 | 4 others lose power, are retired and return | 37,325 | 0 | 3.3 |
| 2 | a partial partition of 4 and 4 | 17,638 | 0 | 2.7 |
| 1, 2 | all lose power | service after 1.2 and 1.4 s | | |

The four failed reads got 503. They began within 1.5 s of a change of partition, with no interval between two faults that together affect more than P nodes.
Run 2 logged three "corrupt shard" warnings, each for a disk that had rejoined 4 to 8 s earlier. A rebuild writes a shard file in place, so a read can find
a hole, which the checksum rejects. That is the probable cause, and was not confirmed.

### A second checker

112 lines of Python that share no code with `verify`, and are not in the repository. They compare the intervals of each value's write and observations
instead of searching for an order, and also check absences, order, grouping, common prefixes, tokens and answers beyond parity. They found no violation
in 49 histories, and did not finish that of `churn-long` before a timeout. They reported all eight faults planted in one history: skipped, repeated and swapped
keys, a stale read, a stale entry, a lost write, an empty common prefix and an accepted corrupted token.

### Changes to the tests since a2a796d

| change | verdict |
| --- | --- |
| bd714ba replaces `churn` | As strict for growth that continues: `churn-long` keeps the old limit for each round, and `churn` lowers it by a third. With `reclaimIndexSpace` replaced by `forceCompactions`, which undoes the product's fix, the new `churn` **fails** with +72 MB. No longer checked: growth under load that ends within 40 rounds and is reclaimed at rest |
| 68cc600 narrows the intervals of a put and its reads | Equivalent, because values are unique and every read overlaps the narrowed interval |
| 8614b01 drops the observation of a key that must be absent | Equivalent: it is dropped only if no order of the writes makes the key present. With both changes, 200,000 random histories had the verdict of a plain register |
| 6e8df9e counts a 503 only during the outage | Stricter |
| 0b1952f gives a unit test's `Put` a timeout | As strict: the assertions and the tested state, one failed prepare, are unchanged |
| `internal/simulation` | Only added tests and mutations |

### Changes to the protocol since a2a796d

Reading them showed no way to a wrong answer or lost data.

| change | why it is safe |
| --- | --- |
| retry of a write | It keeps the counter once a commit was sent, a purge fence refuses it, and its error keeps the class of the first, so no caller repeats the write under a new version |
| digest scans | A digest replaces only the run. Each disk's floor, boots, end of range and unsynced keys remain its own |
| shared walks | A request joins only a walk that starts after it arrived. A start inside a common prefix shares only with identical requests |
| standby feed, `MergePositions` | Both feeds' positions precede the walk. A swap returns to the walk's clock, and a merge takes the minimum of each clock, which can only add changes |
| trimming the change log | A cursor below the trimmed sequence is refused, which costs a full comparison or a new walk |
| retirement in steps; the stored mark of a restored disk | A member refuses a step that lacks a boot it knows. The mark is cleared only after the prepares of a quorum were rebuilt |
| relay by load | It changes the route only. A disk refuses a commit that overtakes its prepare, and the gateway then sends it directly |
| `rawsocket` | A partial write continues on the standard connection, and a reset during a read is not reported as the end of the stream |

### Not covered

- The first check's scripts for the `dev` contract, `recover`, retirement by command and the README were not repeated.
- Two groups at a high write rate; more than two groups, so also the relays of a wide cluster; buckets of millions of keys.
- The simulation was not run again.

## First check

One 32-core AMD EPYC machine, tmpfs, `--seed 7`, the default load and 30,000 keys. Four or five clusters ran at once, each on 6 to 10 cores
that other work also used, at a load average of 85 to 165. The failures of `overload` and `churn` were closed later ([fault-tests.md](../decisions/tests/fault-tests.md), [churn.md](../decisions/disks/churn.md)).

### Runs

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

### Failures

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

### The change to `swapped-disks`

It is as strict as before. One phase, which held the read of every key and the recovery, became two that each require 99%, and an empty one is gone.
The same commit lets a 503 that arrives after an outage phase count as that phase's required refusal. The second checker requires one within the phase, and found it.
With one disk on each node the scenario cannot swap within a node, so it also ran with two.

### Not covered

- `token-real-clock`, and `fsync`: local kills keep the page cache.
- Only round 1 ran every scenario on one commit. Rounds 2 and 3 together repeat each of them.
- The checks beyond parity accept a timeout in place of 503, since the paused nodes are asked too.

### Afterwards: the overload failure

- Lowering the local nodes' memory limit from 480 to 440 MiB made it worse: 634 MiB, and the run did not finish in 170 s. Reverted.
- Uploads of 32 to 256 KiB now have an admission pool of their own, an eighth the size. One run of `overload` then passed at 509 MiB; a 100 s limit on the command interrupted it after its last phase. The other scenarios were not repeated on this change.
