# Review of versioning (0.4.0)

An independent model had the issue, the manual and the code. It read the code, aimed faults at what it found, and ran real processes on one overloaded machine with boto3, s5cmd and a checker of its own.

## Found and fixed

| promise | what happened | test |
| --- | --- | --- |
| Removing the newest marker brings back the version before it. | 27 of 300 interrupted removals left [neither](../bugs/writes/version-leftovers.md); 0 of 300 after the fix. | `TestInterruptedRemovalOfAMarkerLeavesTheMarkerOrTheObject` |
| A failed write takes effect only until its key is written again. | The marker of a failed DELETE [returned](../bugs/writes/version-leftovers.md) under the next write. | `TestMarkerOfAFailedDeleteDoesNotOutlastTheNextWrite` |
| A removed version never returns. | It [did](../bugs/writes/version-leftovers.md) after the retry of a removal with `If-Match`. | `TestRetryOfAConditionalRemovalFinishesIt` |
| G2 holds for versions through a proxy. | An [older proxy](../bugs/listing/version-listing-old-proxy.md) listed no history. | `TestOutdatedProxyGetsNoReportOfAVersionedBucket` |
| `undelete` finds the deletes of its interval. | A gateway that was 30 minutes behind dated its marker so. A lag over 15 minutes now takes the set's time, as an object does. | `TestSlowGatewayDatesAMarkerByItsSet` |
| A write without a condition never gets 409. | 95 of 128 copies of one object onto itself, 16 at a time, got 409, which boto3 does not retry. As many now get 503, which it does. | `TestUnconditionalCopyOntoItselfGetsNoConflict` |
| Memory is bounded under overload. | Ten batch deletes of 1,600 objects of 512 KiB took a gateway with a limit of 480 MiB to 610 MiB; 368 MiB with a budget for the copies. One run each. | `TestCopiesOfInlineVersionsShareABudget` |

## What held

Each client of the fault runs owned some keys, repeated a request until it was acknowledged, and then compared the key's history, `IsLatest` and its current object with a model. Three listers checked whole passes.
Keys that several clients write were left to the simulation.

| run | result |
| --- | --- |
| 8 nodes at 6+2 and a proxy; 47 kills of two or all nodes, pauses, cut-off nodes and emptied disks; 6,500 writes and removals; 264 passes | no violation |
| the same during a growth to 12 nodes, with 13 kills and pauses; 1,700 writes and removals; 74 passes | no violation |
| 240 further schedules of `TestVersionSeeds`, and 60 of `TestVersionMoveSeeds` | passed |
| 3,010 objects of 0 to 20 MiB from each of two earlier releases: enabling under 12 writers, deletion with a node down, `undelete` during a kill, `restore` | no failed write; every ETag, body and version was kept |
| `recover` of each of three sets, with and without `--delete-lost` | Versioning stayed enabled, the reports named the lost versions, and the bucket could be emptied. |
| 19 unusual keys, such as 1,024 zero bytes; multipart objects with empty parts and checksums | listed at every page size, and restored with their headers |
| full disks: all markers removed first, and then the versions newest first | 138 of 1,882 removals got 507, because promotions had used up the repair space. A further round emptied the bucket. |

The bound of `disk/promises.go` that tells a feed which changes to distrust was checked by reading. A disk reports a record below the bound if a promise excluded it at any time while it was current, and a record that
was replaced before the promise had been accepted like any other. After a restart the bound is the highest promise, as before.

## Changed tests

None of the authors' changes is looser than the test before it. The 25 broken variants of conditional writes are still caught.
Two variants of versioning needed stricter tests. "The key lock ignores counters" was caught in 0 of 12 runs, because all writes succeed under any order. Its test now counts the releases of the lock: 96 for 96 writes, against 162 to 206.
"A removal ends at its promotion" was masked by one of the fixes above.

## Left open

- The marker of a failed DELETE can still join the history if the next write's quorum does not see it.
- Concurrent copies of an object onto itself need retries, and all succeed at once in an unversioned bucket.
- Clocks were wrong only in the simulation.
