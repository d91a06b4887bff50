# Splitting package disk

**Problem.** `internal/disk` had 15,766 lines in 108 files, and `Disk` had 243 methods in 64 of them. Any file could reach any field: the shard store used 13 members of `Disk`,
and methods of `Disk` changed the payload log's buffer and tail. The targets were 11,000 lines and 170 methods, with no change of behavior or of a stored format.

## Result

Lines are those of hand-written files without tests.

| | before | after |
| --- | --- | --- |
| lines, files of `internal/disk` | 15,766, 108 | 10,803, 76 |
| methods of `Disk`, and their files | 243, 64 | 170, 44 |
| fields of `Disk` | 51 | 50 |
| methods of `batch`, of `Host` | 110, 119 | 108, 119 |
| tests and benchmarks below `internal/disk` | 258 | the same 258 |
| allocations of a PUT in batches of 1, 8 and 64 | 25, 19, 18 | 25, 19, 18 |
| allocations of a GET, of a scan | 5, 8 | 5, 8 |

The allocations are from `go test -bench 'Put|Read$' -benchmem`. Background work is counted too: one of five runs with batches of 1 gave 26 afterwards, and one scan gave 10 before. Time was not measured, because the machine was busy.

| new package | lines | what it gets from a disk |
| --- | --- | --- |
| `keyspace` | 174 | nothing |
| `reservation` | 505 | nothing |
| `badsector` | 283 | nothing |
| `space` | 539 | nothing |
| `identity` | 228 | one function, which reads the index's copy of the identity |
| `payloadlog` | 557 | the index's entries, as arguments at the open |
| `indexfs` | 1,146 | one function, which verifies the directory |
| `restore` | 654 | three functions |
| `salvage` | 470 | four functions |
| `shardfiles` | 987 | eight functions |

`drive` gained 264 lines: the classification of file errors, and the cache of open files. The total grew by about 850 lines, which are imports, comments and constructors.

`Disk` lost 74 methods, and gained one from other work. 37 moved to a subpackage or were merged there. The other 37 belong to new or existing types in `disk`: `salvager`, `readChecker`, `taskRunner`, `indexVerifier`, `syncMarkUpdater`, `payloadCollector`, `payloadMigration` and `repairBacklogEstimator`.
Those still hold a `*Disk`, so they name a job, and hide little.

## Options

| option | outcome |
| --- | --- |
| export what the moved files share with the rest | A dry run for the payload log listed about 90 names, among them its mutex, buffer and tail. |
| **move the code that touches those fields, and pass in what it needs** | `Log`, `Store`, `Monitor`, `Guard` and `Tracker` export no field of their own. |
| an interface that `Disk` implements | It needs exported methods, which `heal` and `rebalance` would see. Structs of functions need none. |

The plan had no `space`, `badsector` or `salvage`. `indexfs` needs the first, and both kinds of payload files need the second.

## Left in place

- **`Host`.** It has 119 methods in 31 files, and many of them run a mutation on a `*batch`. A package `disk/host` would need `batch`, `view` and `protocolState` exported, or each of them split in two. It was not attempted so shortly before a release.
- **`batch`** and the payload collector. Their steps are ordered by the committer's syncs, and an environment for them would be most of `Disk`.
- **Most tests.** They crash and reopen a whole disk, so they stay in `disk`. Only `reservation` and `indexfs` have tests of their own, and a few constants are exported only for the tests in `disk`.
- **External names.** `IsForgotten` and `HasForeignKeys` in the stored state, `withheld_disks` in a recovery's report, and `--use-given-up-disks` with its refusal.
