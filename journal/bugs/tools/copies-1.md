# Three gaps in the new runbooks lost writes

**Found** by a model's test of the fixes of [user-1](user-1.md) and [procedures-6](../restore/procedures-6.md), before their release.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| copies-1 | For `s3://results/2027`, the return from the second site copied nothing, with status 0. The restarted job then deleted all 51 writes of the failover. | The prefix of `diff` is literal, and that of `sync` a directory, so no name of the list matched. I had silenced absent names under `--delete`, thinking only of a repeated run. | An added or changed key that the source lacks fails the run. Absent deleted keys give one warning. |
| copies-4 | After a restore, the advised `--ignore-existing` brought back none of 20 overwrites, called them unchanged, and the job then replaced the only copy. | I had treated a restore like a recovery, but it also reverts keys. | The runbook copies back before any key is enabled, and otherwise keeps the destination. `--ignore-existing` warns of the objects that it has not compared. |
| copies-10 | With a first site that was installed again, the return copied only the failover's writes, and the restarted job deleted 90 of 90 objects. Above 100, its limit refuses. | The new procedure had no branch for a destroyed site, and warned against the full copy. | The step names that case, and the next one begins with a dry run. |

**Tests:** `TestSecondSite` also returns to an empty site; `TestKeyListOfAnotherPrefixFails`; `TestKeyListOfARecoveryPutsBackOnlyLostObjects` expects the warning.
