# The state directory

**Problem.** The fault model allows the loss of a cache directory at any time. But that directory also had the only evidence of a rollback, and [suspects-18](../../bugs/restore/suspects-18.md) turned its loss into wrong answers.

## What the cache directory had

| file | read by | its loss meant | now |
| --- | --- | --- | --- |
| `synced-*` | each open of a disk | a rolled-back disk counts as current | state directory |
| `placement-*-supersedes-*` | the start of a node | a superseded node serves until it meets the winner | state directory |
| `placement-*-refused-*` | the start of a node | it may start under the table of a drive that it had refused | state directory |
| `placement-ID.json.gz` | the start of a gateway | it forgets the added nodes and its history | state directory |
| `state/` | nodes without a writable state directory | unmounted drives are rebuilt on the root file system; revoked keys return after a restore | gone: such a storage node does not start |
| `*.block` | the listing cache, which checks cluster, history and checksum | a walk | stays |
| `*.spill` | one upload, through an unlinked file with a checksum | that upload fails | stays |

## Decisions

All were made by reasoning, unless a run is named.

| question | chosen | lost, and why |
| --- | --- | --- |
| Name of the directory | cluster id and node index | The node's name. It changed with the host, and the search for a renamed node's directory caused operations-4, -4b, -4c, owners-1, -2, -4 and restarts-1 and -2. That search now runs once, in the migration. |
| A second copy of the node on the same machine | It shares the directory unless it has its own `state_dir`. A lock refuses a concurrent one. | A directory for each set of disk paths. After a real move to other paths, a return to the old disks would then find their old marks and serve old data. A refusal while the former paths hold disks would stop an ordinary restore beside them. |
| No writable directory | A storage node refuses to start. A gateway warns, because one without state equals a newly installed one. | The fallback to the cache directory was the bug. Refusing gateways would bring back owners-4 and restarts-2. |
| A full volume | The node runs, and a probe file every 2 s feeds a metric. | Counting failed writes of marks: an existing mark is overwritten in place, so a full volume would show nothing until a new file is needed. |
| Default location | `$STATE_DIRECTORY`, then `/var/lib/shardwalk` for the package's files, then beside the secrets file | Only the variable: a server started by hand would use another directory than the service. A `state_dir` that `init` always writes: it cannot know a writable path on other machines. |
| Migration | Rename the old directory, which needs no space, or else copy it and rename the copy. Then move the cache's files one by one, each deleted last. | A marker file for a finished migration: each step is idempotent without one. |

A mark's file stays open for a second, so that a write is one system call instead of three, and a deleted file is noticed.

## Cost and limits

- At first, a sequential drill on the original's machines without its own `state_dir` overwrote the original's marks, and its revocations applied to the original. [owners-7](../../bugs/node-identity/owners-7.md) added a narrower refusal than the one that lost above.
- A machine that is rolled back as a whole, state directory included, still equals one that was switched off.
- On a volume that is full at the upgrade, the marks are moved at a later start ([upgrade-with-full-state-volume](../../bugs/restore/upgrade-with-full-state-volume.md)). Any other file that cannot be moved stops that start.
- The writes of marks, up to 200 a second for each disk, now go to the root file system. Their cost there was not measured.

**Checked on real processes,** once each: clusters of 0.1.0, 0.2.0, 0.3.0 and 0.3.2 were upgraded, with one state volume full, and served their objects. `TestMigrationResumesAfterEveryStep` has the files that a kill leaves after each step.

**A wrong guess.** The first version had a function that cleared marks for an offline restore command. That command runs online, so it was deleted.
