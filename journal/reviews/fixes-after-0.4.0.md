# Tests of the first fixes after 0.4.0

Thirteen models tested real processes, none of them on code that it had written. The machine was very busy throughout. Each find has a script in `test/reproductions`, unless a Go test or the manual answers it.

| subject | finds | what held |
| --- | --- | --- |
| 0.4.0: the core | faults-1 to -4 | Seven histories of 1.5 million requests, with write errors, hung drives, TLS and a wide cluster. |
| 0.4.0: clients | readers-1 to -4 | 849 runs of the listing tools under 38 faults. |
| 0.4.0: operators | operators-1 to -9 | 96 restores, 85 recoveries and 37 moves under faults. |
| ordering, linked shards | links-1 to -4, announcements-1 to -3 | Four histories; 11,900 requests on hot keys under clock skew. |
| deferred backlogs | backlogs-1, -2 | 51 power losses behind a backlog, and three histories. |
| access, failover | gateways-1 to -7 | Presigned URLs of seven clients; listings through three lost racks. |
| tools, runbooks | copies-1 to -13, rechecks-1 to -9, retests-1 to -4, closings-1, -2 | 1,525 random runs of `sync`; the runbooks against a model. |
| `restore`, `recover` | restores-1 to -6 | Upgrades and backups of 0.4.0. |
| the merged code, at 99a31da9 and 730dc4d8 | records-1, -2 | Three histories of 1.43 million requests, with 58 power losses and eight moves. The upgrade from 0.4.0, stopped and killed. |

**Every tester of fixes found something, and many finds were caused by a fix.** The guard of `sync` against overlaps behind union mounts took four rounds, each of which traded a loss against a false refusal. Its last change, for closings-1, has had no tester. Neither have the fixes of rechecks-4, rechecks-7, restores-3, copies-9 and copies-12.

## All scripts of fixed bugs

374 scripts ran once on 99a31da9, and 361 held. Ten need the executable of an earlier release, and did not run.

| script | result |
| --- | --- |
| rewrites-1, behind nginx | Failed: since [access-7](../bugs/access/access-7.md), nginx must be listed as trusted. It holds with that setting, which it now has. A tester called that as strict, but narrower. |
| stress-5, the shared timeout | Failed. It also fails on 0.4.0: in three alternating runs, 374 to 887 PUTs were refused too early there, and 183 to 548 with the fixes. Not diagnosed. |
| admin-7 | Inconclusive, because `cluster add` found no room, as on 0.4.0. Not diagnosed. |

## Leads

- One removal of a version got "Too few intact shards" within parity, beside a completion of its key.
- One DELETE got the 503 of a delayed write without a competing one, once in 225,000 requests.
- With its first endpoint silent, `du`, `splits` or `ls --versions` waits for one timeout of 15 s.
- Writes to an `rclone mount` do not survive a power loss after a `sync` with status 0.
- By reading, a move's copier and verification still wait for a hung drive without a timeout.
