# Flat disk use under churn

## Problem

`churn` failed once at 12+4 (+29 MB, against a limit of 26 MB) and then passed unchanged ([final-check.md](../../reviews/final-check.md)). There were three causes.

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

## A constant live set

`churn` later failed once with a light load, at +34 MB ([simulation-runs.md](../../reviews/simulation-runs.md)). It deleted the hot and the large keys before each measurement, but kept the load's fresh keys.
At a quarter of the default rate those were still multiplying, and the payload log may hold as much garbage as live data.

It now lists the bucket, and deletes every key but the stable ones. The limit, the 35 s, the rounds and the load are the same, and more deleted data must be reclaimed.
It also prints the disk use by file extension.

Release 0.2.0 on tmpfs, three runs each of `verify --scenario churn --nodes 4 --disks-per-node 1 --keys 2000 --rate 100 --page-rate 20`, in MB:

| live set | live fresh keys | payload log | growth of all files |
| --- | --- | --- | --- |
| with the fresh keys | 14.3 to 19.9, 12.2 to 16.9, 12.5 to 17.4 | 42.6 to 59.2, 38.9 to 47.9, 39.3 to 52.1 | +16.7, +9.0, +12.9 |
| constant | none | 4.2 both times, within 700 bytes | +0.5, -0.6, 0.0 |

So the growth was live data, times 2 for its encoding and up to 2 for tolerated garbage, and no leak. Those bounds allow +34 MB, but no run here reached it.

With disk format 3 and the constant live set, the payload log had the same size to the byte at both measurements of all six runs:

| cluster and load | growth of all files, MB |
| --- | --- |
| 3+1, the light load | +0.3, -0.7, +0.7 |
| 6+2, default load | +6.5, of which 5.5 in the journal; +0.4 |
| 12+4, default load | +0.3 |
