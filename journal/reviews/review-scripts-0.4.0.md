# Every reproduction script and `verify` scenario before 0.4.0

An independent model looked for regressions from the [tickets](../decisions/writes/tickets.md), conditional writes, the new procedures and disk format 5. It found no loss and no wrong answer.
Two scripts and one scenario still assumed the behavior of 0.3.2, and were converted. Three findings are open.
All runs shared 32 cores with other work, at a load average of 60 to 690. The five `stress` scripts were left out.

| run | commit | result |
| --- | --- | --- |
| 221 scripts of fixed bugs | 2617c81 | 217 held. `admin/3` crashed, and `pages/2`, `probes/3` and `probes/3c` showed their bugs. |
| 23 scripts of open bugs | 2617c81 | 22 showed their bugs. `rewrites/4` held, with only 9 copies. |
| the 221 again, with the first two conversions | 17550de | 219 held. `suspects/9` and `probes/3b` showed their bugs. |
| 39 scenarios, on 4 nodes with 2 disks each | 2617c81 | 37 passed. `replace-every-disk` and `churn-long` failed. None violated G1 to G5 or the availability limit. |

No run was inconclusive. `SHARDWALK_OLD_BIN` was 54e775a, and `SHARDWALK_0_3_0_BIN` 61f5d82.

## The bugs that this release set out to end

| script | held, on 2617c81 |
| --- | --- |
| `suspects/19`, `suspects/18`, `suspects/15` | 3 of 3 each |
| `ordering/6c`, `capacity/4` | 3 of 3 each |
| `growth/16`, `owners/5`, `histories/3` | 3 of 3 each |
| both `commits/2`, `commits/3`, `drives/4`, `operations/4` | 3 of 3 each |
| `suspects/9` | 1 of 3 |

`suspects/9` also failed in 4 of 4 runs of 17550de. Both commits precede 44d1188, which [waits until the deficit has stopped growing](../bugs/disks/suspects-9.md).
With that change it held in 8 of 8 runs, five of them of a build that logged each health check.

## Conversions

| changed | cause | change | afterwards |
| --- | --- | --- | --- |
| `admin/3`, `admin/harness.py` | The script starts its node itself, so nothing ran `cluster create`. | It calls the harness's `start_creation`. | held in 2 of 2 |
| `pages/2` | `diff --changed` now lists each key that was modified since 30 s before `OLD` began, and so the script's one unchanged key. It failed in 3 of 3 runs, and 0.3.2 held in 2 of 2. | That key is 32 s old before the first pass. | held in 2 of 2 |
| `replace-every-disk` | It ended its outage by copying over `P` disks back. Those now wait for `restore --confirm`, as documented. | The original files return by a rename, as in `wiped-set`. | passed in 2 of 2, once with the failed seed |

No assertion, limit or seed changed.

## Open

### A saturated link behind the proxy refuses more contended writes

In `probes/3`, 200 clients overwrite 50 keys through a proxy whose link to the nodes queues for about a second. The refusals are 503 `SlowDown`, and nothing is written.
Each cell has one figure for each run, and the runs of a row were made in simultaneous pairs.

| PUTs with 503 | 0.3.2 | 2617c81 |
| --- | --- | --- |
| `probes/3`, of about 3,300 | 0, 0, 0 | 9, 7, 7 |
| `probes/3b`, bursts, of about 2,100 | 10, 1, 0 | 0, 0, 0 |
| `probes/3c`, bursts, of about 2,000 | 70, 79 | 8, 0 |
| `probes/3b`, bursts, both versions on one core, of about 1,750 | 448, 465 | 403, 409 |
| `probes/3c` on one core, of about 1,900 | 371 | 450 |

So a steady load is slightly worse than with 0.3.2, and bursts were better in these pairs. Without enough CPU time both versions refuse about a quarter of a burst.
The three failures in the full runs were just above their limits: 1.01% against 1%, and 12% and 11% against 10%. In those runs the three scripts ran at the same time, without 0.3.2 beside them. The limits were kept.

The cause of the first row was found by reading. The proxy measures the silence when the ticket arrives, so it includes the queue before the node.
The disks date a competing write from its arrival, after that queue, so it seems to have begun a second later than it did. 0.3.2 counted that queue on neither side.
Ignoring the silence of a client that acknowledges a probe would be unsafe behind a load balancer that hides the close. The disks would have to accept a corrected beginning for each request, and they keep only two for a key. That was not built.

### A journal append can get `ENOSPC` on an ext4 that root is filling

In at least 2 of the 11 runs of `suspects/9` whose logs were kept, one disk went offline with "append to the journal: no space left on device". The cause was not traced.
It then opens during the deficit, so it does not know the reserve and repays nothing. In one of them it stayed offline after further opens, which is [the known limit](../bugs/disks/suspects-9.md), reached here without a restart. In that run the other three disks took every delete.

### `churn-long` depends on a steady rate

The lowest disk use of the last 40 rounds was 346 MB above that of the middle 40, against a limit of 264 MB. Other load on the machine fell meanwhile, and the churn rose from
15,000 to 29,000 requests a minute in the middle third to 33,000 to 40,000. Deleted shard files stay for 20 s, so disk use under load rises with that rate.
After the run, the tables, journals, payload logs, shard files and ballast took about 450 MB, against 1,366 MB in the last round, and `churn` passed.
That suggests no leak, and a later run on the code of 813752e passed: the lowest disk use went from 1,228 to 1,220 MB. Other load fell during that run too.

## What the older proxy scripts no longer reach

`consistency/2` and the streamed variant of `consistency/1` cut the proxy's link before a write's first request, which now has no effect by itself. They still check the promise, but delay no commit.
`rewrites/5b` and `TestWriteAbandonedAtAProxyDoesNotReplaceALaterOne` delay the ticket.
