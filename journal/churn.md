# Flat disk use under churn

## Problem

`churn` failed once at 12+4 (+29 MB, against a limit of 26 MB) and then passed unchanged ([final-check.md](final-check.md)). There were three causes.

| cause | fix |
| --- | --- |
| Each of 16 change logs grew to 32 MiB, which takes far longer than the scenario. | A purge stores every disk's cursors at the heads of all logs, so older entries serve no catch-up. They are trimmed once a log has 4 to 8 MiB. 1 MiB stays for a change feed that was idle. |
| When writes stop, no flush carries the deletions to the payloads in Pebble's lower levels. | One compaction when deletes have stopped and a quarter of the payloads are gone. |
| Under load the total moves between 1.1 and 1.6 GB: deleted shard files stay for 20 s, and tables await compactions. That is 18 times the limit. | The test was wrong, and two replace it. |

A smaller fixed log was the alternative. It would have forced full scans after shorter absences; now a log grows only while a disk is absent.
The two product changes were not measured separately.

## The tests

The old one allowed 6.6 MB of growth for each round, a tenth of what a round writes, over 4 rounds under load.

- `churn` allows the same 26.4 MB over 6 rounds, and measures after 35 s without writes. It finds small leaks.
- `churn-long` is the old comparison with the old limit for each round, over 40 rounds instead of 4. It finds space that only an idle disk reclaims.

## Results

12+4 on 16 nodes, one 8-core VM, ext4, `--seed 11`, purges every 2 s. `churn-long` writes and deletes 7.9 GB in 198,000 keys during 19 to 20 minutes, beside the usual load.

| code | `churn`, MB | `churn-long`, mean of rounds 5-40, 41-80, 81-120, MB | its minimum, last third over the middle one |
| --- | --- | --- | --- |
| with Pebble's tombstone density compactions | 315 to 322 | 1,305, 1,309, 1,330 | +62 MB |
| without them (97bf6e6) | 317 to 318 | 1,368, 1,305, 1,339 | -49 MB |
| the same (0699935) | 316 to 322 | 1,363, 1,343, 1,354 | +11 MB |

Not measured: the default purge interval of a minute, with which logs and tombstones level off higher.
