# restarts-1: two starts after a rename were refused

Also restarts-2. Both were regressions of [owners-1](owners-1.md), and no release had them.

**Found by** an independent model that tried to break that fix.

| id | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 | Hosts and disk paths changed together, and then the hosts changed back. After a rotation in between, all nodes refused to start. Without one, an unmounted drive was rebuilt on the parent file system. | The outdated directory of the first name had the node's owner record, which ended the search. | It yields to the directory with the records of the current disk paths, if that lacks none of its revocations. |
| 2 | A renamed gateway exited if its state directory could not be written. | The failed copy of its revocations was fatal. | A gateway logs it, and reads them from the cluster. A storage node still exits. |

**Tests.** `TestReturnToTheFirstNameKeepsTheStateOfTheCurrentDiskPaths` and `TestRenamedGatewayStartsWithAReadOnlyStateDirectory` fail without the fixes. Both scripts held in 3 of 3 runs.
