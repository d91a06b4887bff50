# Scripts, `verify` scenarios and long simulation for 0.4.0

These runs follow [the earlier ones](review-scripts-0.4.0.md), and cover the new admission, the grid, versioning, the inline limit of 512 KiB and dense disks. They found no loss and no wrong answer.
They found one false alarm of `verify`, four scripts that passed without a fault, and background work that is slow on a saturated machine.

All runs shared 24 cores with other work, at a load average of 140 to 490, unless a row says otherwise. Data was on tmpfs. `SHARDWALK_OLD_BIN` was 54e775a, and `SHARDWALK_0_3_0_BIN` 61f5d82.

| run | commit | result |
| --- | --- | --- |
| 220 scripts of fixed bugs | acb8e4a2 | 217 held. Three were inconclusive, and held on 4 idle cores. |
| 23 scripts of open bugs | acb8e4a2 | 19 showed their bugs, and three more in reruns. `rewrites-4` held in 4 of 4 runs. |
| 5 of the 6 scripts in `overload` | acb8e4a2 | Four held, and the open `stress-6` showed. All but `stress-8` had 4 idle cores. `stress-7` needs 25 GB, and was not run. |
| the 220 again | e8f6f6e5 | 212 held. `suspects-9` and `probes-3c` showed their bugs once. Of six inconclusive ones, four held in a rerun. |
| the 23 again | e8f6f6e5 | 21 showed their bugs. `rewrites-4` and `suspects-12` held. |
| 43 scenarios, on 4 nodes with 2 disks each | acb8e4a2 | 34 passed. Six timed out, two were stopped after 25 minutes, and `versions-random` had the false alarm. |
| eight of those nine | f211d241 | Five passed. `grow-and-shrink`, `versions-moves` and `lifecycle` timed out again. |
| `scripts/simulate.sh`, seeds up to 6,199 | acb8e4a2 | All 5,800 finished schedules passed: 4,300 scaled, and 500 with moves. |
| 3,712 conditional, versioned, ranged, paced, rewrite, retirement and deleted-prefix schedules | acb8e4a2 | 3,710 passed. Two had a failed request where none is allowed. |

**Without a complete pass:** `churn-long`, which did not finish, and `versions-moves` and `lifecycle`, which timed out in every run with the default load.

## Scenarios

**The false alarm.** `versions-random` reported 35 violations of I26, for one completion that seemed to have the id `null`. It lasted 11 s, so its header had been sent without `x-amz-version-id`, which is a documented limit.
The load recorded the missing header as `null`. The checker now takes the id from a read of the same content, and requires the version in each later listing if no read has seen it.

**The timeouts** all come from [paced background work](../decisions/overload/background-scheduler.md). Other programs kept the queue delay above 2 ms, so each class stayed at its lowest share. No such run had a violation.

| scenario | timeout | diagnosis |
| --- | --- | --- |
| `replace-every-disk`, `unreachable-then-lost`, `overlapping-faults` | a node is ready within 3 minutes | Two of 8 disks took 100 s to rebuild, against 20 to 38 s on d802bf2 at the same time. Since 984512f5 a set without redundancy gets a larger share, and the three passed on f211d241. |
| `grow-and-shrink`, `versions-moves` | a move ends within 3 minutes | The moves had copied 81% and 83% on acb8e4a2, and all data on f211d241. On e8f6f6e5, `grow-and-shrink` finished its first move and timed out in the second. |
| `lifecycle` | 50 objects expire within a minute | One expired every 4 to 10 s. At a share of 0.05, a deletion that takes 500 ms is followed by a pause of 10 s. |

The last three passed on e8f6f6e5 with `--keys 3000 --rate 60 --page-rate 20`. That smaller load does not replace a run with the defaults on an idle machine.

**Default settings on 4 cores,** on e4fd09da. These cores were not idle either: other builds used them at the start, and one sample showed 36 to 45% of steal time. None of the four finished runs had a violation.

| scenario | on the same cores | result |
| --- | --- | --- |
| `grow-and-shrink` | `churn-long` | Passed, with 431,567 operations checked. Its first move took 2 min 59 s of the 3 minutes allowed. |
| `versions-moves` | an overloaded cluster of 16 nodes, for most of the move | Timed out in the first move, while 4 disks were deleting moved data. Its phases with faults did not run. |
| `lifecycle` | `churn-long` | Timed out in the first expiry. |
| `lifecycle` | no other scenario | Timed out there too: about 32 of 50 objects expired in the minute, and the rest within 4 s of the end of the load. Its kill and pause did not run. |
| `churn-long` | the runs above | Stopped after 27 minutes, at about round 113 of 120. It reports its sizes and checks its history only at the end, so there is no result. |

## Scripts

**Objects that had become inline.** Nine scripts wrote objects of 280 to 500 kB, which had shard files under the former limit of 256 KiB.
`volumes-5`, `volumes-7`, `sectors-7` and `media-2` damage every shard file, found none, and passed. They now fail in that case.
Their objects, and those of `volumes-3`, `volumes-4`, `volumes-9` and `histories-3`, now exceed the limit, and `syncs-12` sends both sizes. All nine hold.

| script | diagnosis |
| --- | --- |
| `suspects-9` | It held in 5 of 6 runs, and on d802bf2 in none of 4. In the failure one disk went offline, and deletes got 507 after 12,000 keys, although the others had 8 MiB or more. The known issue has this symptom; its cause in this run was not confirmed. |
| `probes-3c` | 17% of its PUTs were refused as delayed, against a limit of 10%. Four other runs had 2% to 7%. On d802bf2 it showed its bug in 3 of 3 runs. The earlier review measured about 20% on one core. |
| `core-5`, `pages-3`, `placement-1`, `volumes-1` | A precondition failed under load: the time of a kill, a cached page, a rate of writes, and a single shard file. Each held in a rerun. |
| `tools-1`, `tools-7` | Their load of objects timed out on e8f6f6e5, twice. Both held on acb8e4a2. Side by side, 60,000 objects took 92 s there, and 91 s on d802bf2. |
| `clients-5`, `syncs-7` | They show a fault of the AWS CLI 2.36, and hold if `PATH` has version 1 first. |
| `suspects-12` | It showed in 3 of 5 runs, with up to three pages from the proxy, as on d802bf2. |

## Simulation

| schedule | failure | diagnosis |
| --- | --- | --- |
| scaled `TestRetirementSeeds`, 1407 | 503 for a streamed PUT at 3 s | The disks refused it while the nodes exchanged tables, which 8e6ffbdd has fixed. The seed then passed 30 of 30 runs, but it did so before the fix too. |
| scaled `TestVersionSeeds`, 1078 | a copy timed out after 8 s | With syncs of 40 ms and an orphan interval of 200 ms, one disk dropped the prepare just before the commit. The gateway then waited for the paused node. The copy took effect. This is open, and needs an interval far below the default. |

`scripts/simulate.sh` ran none of the newer kinds of schedules. `TEST_PREFIX` now selects four of them.

## On the last change of the code, 7db66be9

`lifecycle` passed with its defaults in 28 s on 24 idle cores. On 8 saturated ones it timed out again, without a violation.
`versions-moves` ran both moves with their faults on 8 shared cores, and `churn-long` ran for 10 minutes; neither had ended when this was written.
