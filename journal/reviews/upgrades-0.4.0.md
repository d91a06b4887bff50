# Upgrades to 0.4.0, and its packages

A model ran these checks on one 32-core machine with a load average of 270 to 520. None found lost data or a wrong answer.

## The fixture

Besides what earlier fixtures have, `release-0.4.0.zip` has 11 versions and delete markers, a null version, a promoted version, a retired id, lifecycle and CORS rules, keys with and without `--manage-versions`, part checksums, conditional writes, inline objects of 400 KiB, racks, and the table of a restored cluster. `TestOpenFixtures` reads it with and without a node, and `TestBackupOfEachReleaseRestores` restores it.

It has no open upload, which would expire with the date, and no added node. `TestTableKeepsTheReleasedFields` has the rack of an added node.

## Upgrades under load

`test/reproductions/check_upgrade.py` runs 4 nodes with two 6+2 sets, a gateway and a proxy. The earlier release stores 6,000 keys, and is stopped while 8 writers and a multipart uploader run.

| from | stop | acknowledged writes under load | keys with an unanswered write | checked GETs | null versions | whole listings | diffs | continued tokens |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 728e839 (0.1.0) | SIGTERM | 608 | 23 | 12,554 | 324 | 21 | 8 | refused |
| | SIGKILL | 606 | 18 | 12,558 | 322 | 21 | 8 | refused |
| | partial | 603 | 117 | 12,646 | 371 | 24 | 8 | refused |
| 54e775a (0.2.0) | SIGTERM | 608 | 20 | 12,558 | 320 | 23 | 10 | 4 |
| | SIGKILL | 601 | 9 | 12,554 | 319 | 23 | 10 | 4 |
| | partial | 603 | 145 | 12,664 | 405 | 27 | 10 | 4 |
| e9d423d | SIGTERM | 608 | 58 | 12,576 | 329 | 23 | 10 | 4 |
| | SIGKILL | 603 | 7 | 12,558 | 315 | 23 | 10 | 4 |
| | partial | 604 | 156 | 12,666 | 406 | 27 | 10 | 4 |
| d802bf2 (0.3.2) | SIGTERM | 602 | 50 | 12,566 | 330 | 23 | 10 | 4 |
| | SIGKILL | 603 | 8 | 12,554 | 316 | 23 | 10 | 4 |
| | partial | 600 | 147 | 12,660 | 401 | 27 | 10 | 4 |

The new executable was of 8cc62d25. *Partial* first upgrades only the proxy, the gateway and one storage node. Each run also checked this:

- An upload that the earlier release began is completed. A read-only, a read-write and a revoked key keep their rights, and none can set lifecycle rules.
- The earlier `ls` and `du`, and the listings and GETs of the earlier proxy, are right against the new nodes, also with versioning. The proxy's writes are refused with an error that names the upgrade. *Partial* checks the new programs against the earlier nodes.
- `ls --resume` continues a checkpoint of d802bf2. One of 0.1.0 is refused, with the advice to start again. The two builds of 0.2.0 finished the listing before they saved one.
- A node of the other release answers 503, and a log says "it runs an incompatible release". Release 0.1.0 does not log that itself. An earlier release that was started on converted disks did no harm.
- Versioning is enabled, and a rule expires 100 objects of the earlier release. Then all four disks of a node are emptied and healed, and every object and null version is read without another node.

| observation | consequence |
| --- | --- |
| A token of 0.1.0 gets 400, although the changelog's steps for that release say that tokens are kept. | The refusal is intended, so the changelog needs a row. |
| A gateway with a saved placement table answers `/-/ready` with 200 while all its peers refuse it. | None. It has no disks, and `/-/available` answers 503. |
| A repetition of eight runs at once exceeded its limit of 285 s. The earlier releases alone had taken 140 to 160 s of that. | The load was the cause. Four runs at once then took at most 177 s on cd0d3baa; three held, and one showed the next row. |
| `diff` refused the deletions since a manifest of 0.1.0, as if it listed another bucket. That manifest has milliseconds and later listings do not, so only one object in 1,000 counted as shared. That had been enough for the script's single deletion. | Fixed: milliseconds count only if both sides have them (`TestSameObjectNeedsOnlyEqualSecondsIfNewLacksMilliseconds`). The script now deletes 50 keys, and both runs from 0.1.0 held again. |

## Recorded histories

An independent checker of linearizability recorded mixed load through these upgrades. None had a violation.

| from | upgrade | later faults | requests |
| --- | --- | --- | --- |
| d802bf2 | SIGKILL, with a power loss on three of four ext4 volumes; a stored access key | a restored old copy, a partition, more power losses, lost disks | 48,608 |
| d802bf2 | SIGKILL after growth from 5 to 7 nodes; TLS | two kills of all nodes, a restored old copy, a partition | 69,195 |
| d802bf2 | SIGKILL while a move copies; TLS | two kills of all nodes | 54,373 |
| d802bf2 | SIGKILL during a handoff; TLS | the same | 55,158 |
| e9d423d | SIGKILL during a handoff; TLS | the same | 57,034 |

## Packages

These ran in a mount namespace without systemd, so the unit itself was not started.

| check | result |
| --- | --- |
| `dpkg -i`, `init` and `server` as the user `shardwalk`, `key add`, `sync` up, down and `--check`, `dpkg -r` | 54 files are equal. The log has no warning. |
| `dpkg -i` over a running node of d802bf2, `sync`, and a restart | 54 files are equal. The sync marks have moved to `/var/lib/shardwalk`. |
| the Python package from a wheel, a `git+file` URL and a directory | With each, `scan` gives DuckDB, Polars and pandas 54 rows, and `accelerate` equals plain boto3. |

## The README, in a fresh clone

| command | result |
| --- | --- |
| `dev`, the line that it prints, and the three `sync` commands | 54 files are equal. |
| `bench demo` on 2 shared cores, with a warm build cache | 0 errors and 0 violations, in 70 s and 46 CPU seconds. |
| the same with an empty build cache | It had printed nothing after 300 s and 278 CPU seconds. |
| `go test -short ./...` at 243c7e7a, once built; 12 packages at a time, each with `GOMAXPROCS=2` | It passed, in 557 CPU seconds. The tests took 403 of them, and the simulation 148 of those. Building took 293 more. |

The load inflates these CPU times. The tests' wall time on 2 idle cores was not measured; 557 CPU seconds would be 4.6 minutes.
