# Review of the restore command

An independent model first followed the manual without reading the code, and then aimed faults at the code. Each node had its own network, mount and host name namespaces, and ran as an unprivileged user.
Unless a row says otherwise, the cluster had 4 storage nodes with 2 disks, at 3+1, and a gateway. After the backup, 10 keys were overwritten, 10 deleted and 10 added, and an access key was revoked.
A check read every key and compared a listing. Each case ran once.

## Found and fixed

| finding | fix |
| --- | --- |
| A disk that missed the command deleted restored objects, and made others unreadable. | [restore-absent-disk](../bugs/restore/restore-absent-disk.md) |
| A revoked key worked for up to 5 s after the restore of an earlier release's backup. | The same file. |
| The command ran on five machines at once. In 2 of 3 rounds the gateway kept a losing table, and the commands that had not failed were still waiting after 40 s. | A node runs one restore at a time. Afterwards all 15 commands succeeded. |
| With more than `P` disks missing, the refusal advised `recover`. That failed with "set is moving" whenever a gateway had the later table, which the copies ignore. | The refusal names the nodes without data, and the steps that remove their table. `recover` does not replace tables itself: its dry run must change nothing, and an absent node may have the data of that table. |
| A repeated command let a node join, but printed "nothing to restore" and advised `--assume-copies`. | It names the nodes that have joined. |
| A drill kept the original's host for its gateway only. The command went to the original, and advised `--assume-copies`, which would disable its keys. | That message names the cluster that has answered. |

## The procedures, with each step left out

| restore | outcome |
| --- | --- |
| all steps; the same machines, new ones, or TLS | 503 that names the command, then the backup. The revoked key was refused. |
| without step 1, for all nodes, one, or the gateway | The backup, if the copy was quick. After 8 s between steps 2 and 3, every disk was refused for "two copies". |
| without step 2, by `rsync` or `rsync --inplace` | Refused for "two copies"; repeating the steps gave the backup. With `--inplace --delete` it worked at once. |
| without step 3 | Refused: no disk has data. Repeating the steps gave the backup. |
| without step 4 on two nodes | Refused, with their names. |
| without step 4 on the gateway | The backup. The gateway answered 503 until step 6 was repeated. |
| without step 5 | The backup. |
| without step 6 | 503 for every request, and for the revoked key. |
| without step 7 | The keys got 403. |
| without step 8, and the `.old` directories moved back | Before step 6, the original served with no command. After it, the command restored the original. |

| `dev` | outcome |
| --- | --- |
| the whole directory, only its disks, a copy beside it, or a `tar` of running nodes | `dev` waited and named the command. `--data-dir` gave the backup, and left the original unchanged. |
| extracted over the later directory | Refused for "two copies". |
| renamed | No command was needed. |

The runbooks ran on 8 storage nodes, of which a recovery had superseded 4. Wherever the cluster was not healthy afterwards, repeating all steps gave the expected data.

| bring back a superseded node | outcome |
| --- | --- |
| all steps; also with `init --format`, or without deleting the state files | Healthy. |
| without the stop, or without setting the disks aside | The node stayed out of service, and named the steps. |

| keep the superseded side | outcome |
| --- | --- |
| all steps, in either order of the starts | Healthy, with the superseded side's data. |
| without step 1, or without step 3 | 503 from both sides. |
| without step 1 on the gateway, or without deleting the state files | The kept side served. The gateway answered 503. |
| without setting the winning disks aside | The winning side served its own data, and the other went out of service again. |
| without step 2 on one node | The kept side served, and that node answered 503. |

## What held

| test | result |
| --- | --- |
| copies by `tar`, `cp -r` and `rclone`; disks in each other's slots | The backup. |
| a wrong owner; one directory level too many; no empty files | Refused, with the path and the error. |
| one node's files truncated, or its indexes missing; one of 4 nodes empty at 12+4; one disk at 1+0 | The backup. |
| two nodes' shard files missing | The 11 objects were listed as lost, and answered 503. |
| two of four nodes restored; one set restored; sets from two backups; a backup of one node at a time | Refused. For the last, `recover` served the backup's keys. |
| a backup of each earlier release: on the same machines, on new ones, in place, with one node empty, and of a `dev` | The backup. On new machines and in `dev` it served before the command, as documented. |
| a cluster that grew or replaced its nodes after the backup; a backup while moved data was being deleted; removed nodes left empty | The backup. A new move finished. |
| 10 commands killed at a random time, with 0 to 5 nodes | No node accepted the revoked key, and a repeat gave the backup. |
| `--assume-copies` under writes, with each node killed in turn | All 286 keys were right. |
| one node whose every `syncfs` took 45 s | The command waited for over 4 minutes, and succeeded. |
| a drill beside its original; three restores in a row; a proxy that kept running | Each served its own state. |
| on ext4 volumes, with and without creation times: a kill, `chown`, `touch`, a remount, `e2fsck -D` and `resize2fs`, exchanged slots, a power loss | Healthy with no command, and the keys worked. |

## Limits that the manual now states

- Two copies that start one after the other each catch up with two unrestored nodes. Nothing tells the first from a single copy beside an absent node. The later objects then answer 503.
- A backup of running nodes has their current creation stamp. Copied over their files, it is recognized only by the sync marks. Renewing the stamp at a stop would not cover a kill.
- A tree of hard links is no backup. Its restore was refused, and one set served the later state.

Not tested: a backup of more than 1 GiB, and file systems other than ext4 and tmpfs.

## Changed tests

One assertion was lost, and is restored. The other replacements are as strict.

| test | change |
| --- | --- |
| `runbooks/3` | It no longer checked the notice of `status` and the "do not confirm" of `recover` for blank disks, and no other test did. Its new case `check_missing_backups` does. |
| `TestOwnFilesDoNotCountAsCopied` | Its last assertion now holds for any small directory. `TestOwnFilesNeedNoSyncOfTheFileSystem` checks the property itself. |
| the tests of the open bugs capacity-3b and operator-7 | They became ordinary tests. |
| `manual/3` | Stricter: it requires the refusal, and then the completed restore. |
| `runbooks/3d` | It accepts unreadable objects only if the command lists exactly those, which is the new promise. |
| four scripts that copy a disk without its stamp | They still test the guards for snapshots. |
| the scenario of a wiped set | It moves the files back instead of copying them, since a copy now needs the command. |
| the other scripts of restores | They run the command, keep the cache directories, and have the same assertions. |
