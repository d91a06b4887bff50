# Decisions: healing and growth

| entry | subject |
| --- | --- |
| [catch-up](catch-up.md) | Boot numbers, cursors and floors, so that a restart costs only what the disk missed. |
| [comparison-by-digests](comparison-by-digests.md) | A comparison of all records scans one disk, and the others only where their range digests differ. |
| [bulk-catch-up](bulk-catch-up.md) | A blank disk receives each record once, and postpones its compactions and digests. |
| [deferred-backlog](deferred-backlog.md) | An intact disk votes after copying the last second of the logs, and why that is safe. |
| [healing-coordinator](healing-coordinator.md) | One coordinator follows a set's change logs, purges and cleans up. |
| [rebuild-runs](rebuild-runs.md) | Large objects are rebuilt in runs of stripes, once for all disks of a node; what keeps that from its limit. |
| [growth](growth.md) | Decide a move's switch first, and let each disk hand off by itself. |
| [handoff-tolerance](handoff-tolerance.md) | A disk in a handoff depends only on its source and its target; why the simulation missed that. |
| [racks](racks.md) | Where racks are stored, how plans keep them safe, and how a layout is repaired. |
| [placement-package](placement-package.md) | Split the placement tables from the moves, and the old and new terms. |
