# The seeded simulation

## Problem

The protocol had been checked only as a model of one key, without shards, cursors or scans, and with boot numbers from an oracle.
Fault tests on real processes run a few schedules a minute. `docs/simulation.md` describes what was built; this entry has the choices and the findings.

## Choices

- **The real code on Pebble, not a model of the disk.** A schedule costs about 0.2 s of one core, with a flat profile: opening indexes is 10%,
  the network 16%, stack growth 10%. That is cheap enough, and three of the findings below are in code that a disk model would have replaced.
- **No exact replay.** `testing/synctest` fakes time, but not goroutine order, `select`, map order or `math/rand`. Patching the runtime was not tried.
  Each run keeps its messages undecoded and writes them out on failure; every finding was diagnosed from that trace, without a rerun.
  For the same reason a finding is kept as a script, not as a seed: a seed stops reproducing with any change of the code.
- **Only the syncs of commits take time.** Simulated time stops while a goroutine waits for a mutex. Delaying every sync of the WAL hung a run,
  when a manual compaction closed the log under Pebble's commit lock.
- **Broken variants are build overlays**, so the product has no switch for them.

## What the random schedules catch

Failed schedules with a broken variant. The second column is after three changes, made together: faults are aligned with the arrival of a protocol
message, a delay can affect all messages from or to one node, and half of the runs concentrate on data loss or on listings.

| variant | uniform faults, of 300 | aimed faults, of 600 |
| --- | --- | --- |
| no write-back | 4 | 9 |
| acknowledgement with k shards | 8 | 9 |
| a merge that ignores the purge floor | 1 | 33 |
| a stamp taken after the scan | 0 | 1 |
| superseded boots count; catch-up accepts restarted sources, copies no fence, or has no authority below the floor | 0 each | 0 each |

Random hedging hides a late stamp: the walk must stall as a whole, and be joined by a later pass. The last row holds the model's four counterexamples, which need
several faults in one order within about a second. A clean random run says little about them, so each variant also has a script that always catches it.

The purge floor is enforced twice, in `record.Resolve` and in the catch-up's choice of an authority, and the variant removes both.
Without the copied fence the real code loses nothing in the model's schedule, because a wiped disk's new boot fails the purge; that script asserts the refusal itself.

## Findings

Each has a script in `counterexamples_test.go`, except the last.

| seed | failure | cause | fix |
| --- | --- | --- | --- |
| 615 | **An acknowledged object was lost.** | A commit was delayed while disks were replaced and healed. Its record won without shards. | A commit names the boots of its prepares, and is refused unless k + P are current. |
| 5949 | **An acknowledged object was lost** at the next failure. | A rebuild that failed four times because peers were down counted as unrecoverable, and the disk became ready. | Only shards that disks report missing count as lost. |
| 2321 | **An acknowledged object was lost.** | Only an absent disk had committed a failed write, and more than P of its peers were replaced in turn. | Healing also rebuilds uncommitted prepares. |
| 2321 | Three disks never became ready, and sent messages without pause (a 3.4 GB trace). | Each failed rebuild reported the others' missing files, which restarted their rebuilds. | A report for a payload that is already listed is ignored. |
| 19940 | Four healthy disks were retired. | A heartbeat that was lost before they returned was still in flight. | It no longer counts once the node is not suspect. |
| 371, 12593 | Pages failed for 10 s after the network had healed. | A marker write with lost messages blocked the later ones, and the wait for blocks came on top. | One 5 s deadline for a page's epoch and blocks, then a fresh walk. |
| 2498, 7465 | A full disk that was closing used a whole core. | Pebble retries a refused compaction at once. | The wait between attempts outlasts the disk. |

### The absent disk

This was first written down as a limit, and the fault budget was narrowed to avoid it. That was wrong: no more than P disks are ever out.
The budget is back to what it was. Options:

| option | verdict |
| --- | --- |
| Retire the absent disk when a blank peer has healed | Rejected. A retired disk is no source, so a short absence could push a set beyond parity. |
| Keep the replaced disk unready while a peer is absent and orphans exist | Rejected. One killed gateway would block readiness for an hour. |
| Roll back a record that only the returning disk has | Rejected. It needs Q other sources, and races with write-backs. |
| Rebuild the shards of uncommitted prepares | Chosen. It only adds correct shards, and changes no decision about versions. |

The rebuild also covers the schedule of seed 615, and no schedule within parity is known that still needs the refusal of stale commits.
The refusal stays, because it protects a key when a disk is replaced before the previous one is ready. Its script now blocks the rebuild.
It costs a failed PUT when a disk restarts and rejoins between that write's prepare and its commit.

### Failures that were not bugs

- Seeds 210 and 380 flipped bits in both identity files of a disk. It is refused until an operator empties it, as intended, so one copy is now spared.
- Seeds 25022 and 25145 flipped bits in a MANIFEST, which a running disk does not read. P other disks were retired before its restart found the damage.
  A retired disk counts as lost, so that is beyond parity, and runs with retirement no longer flip bits. It does show the price of retirement:
  such a set needs `shardwalk recover` although the retired disks come back intact.

A second model checked both changes to the fault mix. Each removes only schedules with more than P disks lost, or with a directory that can no longer be identified, and neither weakens a check.

## The long run

`scripts/simulate.sh DIRECTORY 0 100000` at commit 5b34196, which has every fix above, took 39 minutes on 10 shared cores. **All 100,000 schedules passed.**

| covered | count |
| --- | --- |
| schedules at 3+1, 6+2 and 12+4 | 80,000, 15,000 and 5,000 |
| object requests | 16.5 million, of which 1.3 million failed under faults |
| pages from the cache, and from fresh walks | 2.4 and 2.6 million |
| messages | 858 million |
| wipes, restores and corruptions that the budget admitted | 266,189 |

Two earlier attempts stopped after about 11,000 and 27,000 schedules, at findings above. The change feed, the listing cache and the purge changed
during the run, so seeds from 100,000 were run at ea66886 for 7 minutes: about 8,500 schedules finished, and all passed.
The detection rates in the first table were measured earlier, before the faults of full and swapped disks were added.

## Later runs

On 8-core VMs, at 0.1 to 0.2 s of a core for each schedule.

| commit | seeds | result |
| --- | --- | --- |
| the tree of bd714ba, before its rebase | 70,000 from 200,000 | **200312 fails** |
| c017ccc | 100,000 from 200,000 | all pass |
| 97bf6e6 | 102,000 from 300,000 | **361124 fails** |
| 0699935 | the same | all pass |

Each bug appeared once in some 100,000 schedules, so one clean run of that size is weak evidence.

### Seed 200312: an intact set stayed unavailable

A paused coordinator was retired, resumed, and tried to retire another disk. Its peers refused, but its own disk had stored the mark, and marks
spread by maximum. Two disks of a 3+1 set then rejoined as if blank.

| option | verdict |
| --- | --- |
| Confirm the membership first | Kept, but not sufficient: two coordinators can both confirm. |
| Ignore a mark that few disks know | Rejected. It can spread and take effect later. |
| First supersede the disk with an even boot number on all members | Chosen. A partial step then costs only a catch-up, and any two memberships share a disk that refuses the second. |

### Seed 361124: a key became unreadable

Only disk 1 had committed a write with k = 3, and went down. Disk 0 had been restored from a copy, found 2 shards, concluded that the write never had
k + P, and became ready. The restore of disk 3 then left two shards of the winning version. The cause was c827527, the fix for a returned disk that never became
ready ([final-check.md](../../reviews/final-check.md)): it assumed that only a blank disk can have lost a shard, and kept even that in memory only.

| option | verdict |
| --- | --- |
| Every disk assumes that it may have lost a shard | Rejected. A restarted disk is then unready while P others are down, as `unreachable-then-lost` showed. |
| Recognize a restore by a peer's cursor beyond the disk's log, and store that until the shards are rebuilt | Chosen. |

A copy that is newer than the peers' last checkpoint cannot be recognized: the reachable disks are in the same state as if the prepare had never arrived.
That remains a limit in `docs/healing.md`. It needs P disks down and two restored or lost in turn, and the read fails with an error. The fault budget is
unchanged, so a schedule can still find it.

## Through the S3 handler

The losses found in 0.1.0 were outside what the simulation did: it called the object store directly, with one small part for each upload, no copy and no operator.
[history-check.md](history-check.md) has the change of the checker, and [simulation-runs.md](../../reviews/simulation-runs.md) the runs and their findings.

| need | options | choice |
| --- | --- | --- |
| HTTP | `net/http` on in-memory connections; direct calls of the handler | Direct calls. The harness must decide when the server sees a close, which is the subject of I10. The other was not tried. |
| Parts of 5 MiB, stripes of 2 MiB, a feed of 100,000 entries | Options in the product; real sizes; a build with other constants | The build. Options would exist only for tests, and one object of real size costs more than a schedule. A quarter of the seeds keep the real constants. |
| Blind spots | Reading the code; statement coverage | Coverage of 800 schedules, 69% of the storage, listing and proxy packages. It showed that no schedule used the block client, a wide cluster, a full reservation table or a multipart copy onto itself. The wide cluster, once added, gave a wrong answer. |

A crash used to make durable whatever it kept, so no restart met unsynced data. A journal bug of that kind appeared only through an injected I/O error, and schedules now also kill a process and leave its files.

### Cost

The goal was 0.14 s of a core for a schedule, which the old harness met with 0.13 s, and the S3 handler alone did not change (0.13 s). **It is missed.** The journal, the small files of the
scaled build, proxies and more listings raised it to 0.33 s. All later figures are from a machine with 1 to 16 runnable threads for each core, so they overstate the cost by an unknown factor.

| change | CPU time for each schedule |
| --- | --- |
| three of four schedules shortened to a third, and 64 KiB memtables, made together | 0.33 to 0.22 s |
| `GOGC` 100, 200, 400 and 800 | 0.27, 0.28, 0.23 and 0.23 s |
| profile-guided optimization; 16 KiB initial stacks; no stack shrinking; huge pages for the heap | 0.19 to 0.22 s each, against 0.18 and 0.23 s for two runs of the unchanged build; none kept |

The guess that stack growth, 11% of the profile, could simply be removed was wrong. The rest is flat: allocation 18%, the network 15%, no function above 3%.
A schedule that moves data costs about five times a plain one. They stay at one in nine, because they found both wrong answers.

The profile of data loss went from a third of the seeds to 22%, to make room for those of write order, barriers, proxies and commands. Whether short schedules find more faults for the same CPU time than long ones was not measured.

### A schedule whose time stopped

Pebble repeats a compaction as soon as it fails. If a disk's tables had vanished, that loop ran until the index was closed, the close waited for a sync that takes simulated time, and simulated time
waits for every goroutine. Pebble reports the error under its own mutex, so no delay fits there. Each table read of a failed index now waits 10 ms, which also covers the scan of table statistics.
