# runbooks-3: four mistakes in the manual's procedures ended in misleading advice or none

**Found by** an independent model that tested the operator's tools. It ran the backup, restore and `recover` procedures of 0.3.1 from the manual alone, on real processes, with each step left out in turn.

## The tries

It made about 90 tries, one run each, mostly on 8 nodes and a gateway with two 3+1 sets, and compared listings and GETs with a model. Between backup and restore lay writes and deletes, also growth, or also a recovery.

| procedure | right data | clear refusal | neither |
| --- | --- | --- | --- |
| backup | exact; idle running nodes; one node missing; refreshed without `--delete` | two nodes of a set missing; running nodes with purges between the copies | c, d |
| restore | exact; nodes or the gateway left running, without growth; a node not started; early requests; no step 5 | disks or caches not emptied; nothing restored; the last journal file missing | b |
| restore, copy cut short at 11 points | 3 | 4 | 4, with the symptom of d |
| `recover` | exact; no dry run; `--confirm --delete-lost` at once; both sets in either order; an interruption | each omission in step 1; formatted drives; no set, or a healthy one | none |
| superseded nodes | exact; caches kept; another start order | not stopped; disks not emptied; winners not emptied, who then keep serving | a |
| growth and upgrade | added machines not formatted; removed nodes stopped early and restarted | a rolling upgrade from 0.3.0 | none |

Without step 4 of `recover`, lost objects stay listed and get 503, as documented. If no disk was emptied after growth, the added nodes served the later state of their set, which is the open bug [manual-3](manual-3.md).

## Causes and fixes

Only messages, the status and the manual changed. Which history wins, and what is served or deleted, did not.

| | mistake and symptom | cause | fix |
| --- | --- | --- | --- |
| a | The operator keeps the superseded side, and does not delete `placement-*-supersedes-*`. `/-/ready` says to empty the disks that have the only copy. | The advice assumed that the other side exists and is to be kept. | It warns first, states that condition, and names the file and the other procedure, which now has numbered steps. The advice for a single drive of another history has a condition too. |
| b | After growth, a gateway keeps running or keeps its cache directory through a restore. `status` says "blank or half filled", as for destroyed drives, and its notice says that moved disks are healing. | The restored nodes adopt the gateway's later table, whose added sets are empty. | A set with more than `P` blank disks outside a handoff gets a notice with both causes. The dry run of `recover` warns too. |
| c | The backup is taken one node at a time. The restore is refused with the advice to empty the caches or to repeat it. | One error covered sync marks and disks that their peers know in a later state. Only the marks are in the caches. | If only the latter are in the way, the error says so, and names another backup or `recover`. |
| d | The backup is taken from running nodes under writes. After the restore, some objects get 503, and `status` only counts them. | The copy has records whose shards were written after their directories were copied. | A notice names the cause, and the command that lists the objects. |

The notices state conditions, because they do not tell a restore from destroyed drives. Status has the new field `blank`; nodes of 0.3.1 omit it, so their disks do not count toward that notice.

## Tests

`TestSupersededNodeWarnsBeforeItAdvisesEmptyingItsDisks`, `TestNoticeNamesTheCausesOfBlankSetsAndLostObjects` and `TestRefusedRestoreNamesItsCause` fail without the fixes.
`test/reproductions/restore/runbooks-3_advice_after_omitted_steps.py` makes each mistake on real processes, reads the advice, follows it and checks the objects. Each case failed in 1 of 1 runs before, and all held in 3 of 3 afterwards.
In one more run of the finder's case c on two sets, `recover` of each gave the right data.

## What remains

**runbooks-3d is open:** the restore of a backup of running nodes is still not refused, although its `status --check` fails. `3d_backup_of_running_nodes.py` showed that in 3 of 3 runs, and is expected to fail.
No check of the restored files can refuse it without refusing a valid backup. `3e_stopped_backup_equals_running_one.py` builds both from one cluster: the copy of 3d, and the disks of killed nodes that have lost the shard files of two objects.
Every file of the two has the same bytes. The second is a valid backup, and must serve its other objects (I18). A mark that a running node keeps in its directory would not help, because a kill leaves it too.
The same holds, by reasoning only, for sets from different times: their disks equal those of a cluster whose sets were killed one after the other. A fix needs a record made by the backup itself, which would be a new command. No code was written.

In case b, the sets that are not blank can accept writes, which the repeated restore discards. The manual now says to keep clients away until `status --check` passes.

**Since 0.4.0** every restore needs [a command](../../decisions/restore/restore-command.md), which reads each object and lists those that the backup lacks, before `--confirm` too. That ends runbooks-3d as far as the files allow. The command also replaces the advice of cases b and c.
