# Review of the state directory, `cluster create` and permanent names (0.4.0)

An independent model had the issue, the manual and the code. It ran real processes at 3+1 on one busy machine, once for each case.

## What held

| test | result |
| --- | --- |
| Upgrades from 0.1.0 and two builds of 0.2.0 and from 0.3.2, stopped and killed, and from 0.3.0 and 0.3.1, killed. Each had a full state volume, a read-only cache volume and a gateway with a full state volume. After a kill, that one was also read-only, and one cache directory was lost. | All nodes were ready at two starts, and served reads and writes. |
| Two drives of 0.3.0, 0.3.1 and 0.3.2 were rolled back just before the upgrade. | 503 |
| `dev` directories of 0.1.0, 0.2.0 and 0.3.2 were upgraded and then moved. One was copied and restored beside its original. | All started. |
| The package's paths with an unprivileged user: upgrades from the unit, from a start by hand and from `state/` in the cache directory, with a read-only `/etc/shardwalk`. | One state directory, with or without the unit's variable. systemd itself did not run. |
| Grown clusters of 0.2.0 and 0.3.2 were upgraded. Each machine took the next one's address and lost its cache, and then returned. | Without names, the nodes exit and say which to set. With them, all are ready. |
| `cluster create` without servers, without a quorum, three at once beside a paused node, twice, after an upgrade, and after one of two groups was formatted again. | One cluster, or a refusal that names the cause. |
| A hung cache or state volume under two running nodes. | Requests succeed. A node that restarted on it did not serve within 15 s, as in 0.3.2. |

## What did not

All are fixed, and none was released.

| find | cause and fix | test |
| --- | --- | --- |
| Old data after an [upgrade with a full state volume](../bugs/restore/upgrade-with-full-state-volume.md). | See there. | |
| A drill stopped its original ([owners-7](../bugs/node-identity/owners-7.md)). | See there. | |
| [`recover` before `cluster create`](../bugs/restore/recover-before-create.md) reported success. | See there. | |
| Former machines that had the new cluster file ran before their successors. Half of all PUTs then failed for the 16 s observed, with every successor ready. | They now find their node by its name. Peers dialed them at the former address, and kept the connection. A process there must not declare the new address. | `TestFormerMachineWithTheNewAddressIsNotUsed` |
| After one start as the superuser, the service wrote no marks, and said nothing. | The marks belonged to root. The node now refuses to start. | `TestUnwritableSyncMarkStopsAStorageNode` |
| A storage node that shares its host with a gateway needed `--node` after the upgrade (by reading). | Both matched the host name. The entry whose name and host match now wins. | `TestMachineWithAGatewayFindsTheNodeThatIsNamedAfterIt` |
| Of two clusters that shared `state/NAME`, one lost its mount records and revocations (by reading). | The first took the directory. One with records of other disk paths is now copied. | `TestClustersThatSharedADirectoryBothKeepTheirState` |
| `init` formatted disks for a node that could not start, if `--cache-dir` contained the default state directory. | It refuses first. | `TestInitRefusesACacheDirectoryAroundTheDefaultStateDirectory` |

Not changed:

- A gateway without a writable state directory kept its table in the cache directory. It now depends on its cluster file at each start.
- Nothing checks that the state directory is on none of the drives.
- `cluster wait` before `cluster create` printed nothing in 12 s.

## Move seed 2005

About 1 of 25 runs never finished its move, with two blank disks in a 3+1 set. In both traces that were read, `retire_after` was 1 s, and the set had retired a copy before its handoff. Such a disk starts blank. The schedule then destroyed a second disk, because its budget assumed that a retired disk returns with its data.
The manual already counted a retired disk as lost, so the test was wrong. The budget now counts a child's disk that is blank, or offline and retired, in schedules with both moves and automatic retirement. The seed then passed 200 of 200 runs. `TestRetiredCopyCountsAsLostUntilItHasHealed` has the case.

## Changed tests

| change | verdict |
| --- | --- |
| The script `owners/1` got a `state_dir`, and the three unit tests of a drill beside its original were deleted. | Weaker: that hid owners-7. The cases are back in `usage_test.go` and `owners/7`. |
| The known-bug tests of runbooks-1 and owners-6 were deleted. | Both bugs still show, so the tests are back. Those of operations-4 are rightly gone. That of owners-1 described a refusal that is now documented. |
| The tests of the fallback to the cache directory, and the script `sectors/5`. | They now expect the refusal that the issue requires. |
| The tests of renames became tests of a change of host. Those of the proof by a drive were deleted with that proof. | As strict: two new tests cover blank and late drives. |
| `TestKnownBugOutdatedClusterFileCreatesAnEmptyCluster` became an assertion, and the other tests of formatting run `cluster create` at every node. | Stricter. |
| Scripts copy disks without `created-*`, and cut the power of state volumes instead of cache volumes. | As strict: only the guard under test can then reveal the fault. |
