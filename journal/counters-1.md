# counters-1: six finds in plans, status and proxied writes

Also counters-2 to counters-6. Two are fixed.

**Found by** an independent model that tried to break the fixes of plans and status checks, and ran the history check.

| id | symptom | cause | state |
| --- | --- | --- | --- |
| 1 | A full cluster refuses 5 new nodes and advises at least 4, although 4 of them would be accepted. | The planner finds a plan with unused nodes only by chance, and its advice is fixed. | Open. No fix was tried. |
| 2 | A full cluster accepts one node with larger drives, and stays full without naming the reason. | A shortage is reported only if it leaves nodes unused. | Open. No fix was tried. |
| 3 | A set whose disks refused commits was `healthy`. | Only the checks read that flag. | Such a disk now degrades its set. `TestDiskThatRefusesCommitsDegradesItsSet`. |
| 4 | For seconds after `cluster wait`, plans count moved files twice and PUTs get 507. | The wait does not cover the deletion of shard files. | Open. No fix was tried. |
| 5 | A node forgot the state in its cache directory once it had a writable state directory, which the warning of [operations-1](operations-1.md) advised. | It looked only at the new one. | An empty state directory yields to existing records. `TestStateInTheCacheDirectoryOutlastsANewStateDirectory`. |
| 6 | After a delayed response, the next write on that connection of a proxy gets 503 if its key was just written. | The node counts from sending that response, and the proxy from receiving it. | Open. No fix was tried. The proxy could omit its offset after a response that may have been late. |

Both tests fail without their fixes, and those scripts held in 3 of 3 runs. The other four scripts are expected failures.
