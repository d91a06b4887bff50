# Review of the fixes that the reviews of 0.4.0 made

The reviews of versioning, background work, listings, ranges, lifecycle and the grid changed product code and existing tests. Another reviewer read those changes.
Only the runs named below were made; everything else is a result of reading.

## A DELETE took effect without its marker

It was [fixed](../bugs/writes/version-leftovers.md#a-failed-delete-took-effect-after-a-later-write) after this review.

The id is `versions-marker-1`. No version is lost.

A write [deletes hidden markers](../bugs/writes/version-leftovers.md) under its promise, on the assumption that the promise excludes their DELETE. Only the write's commit does.

1. A DELETE stores its marker, and its tombstone reaches one disk.
2. A PUT gets a promise from the other disks, and deletes the marker.
3. Before the PUT commits, a reader finds the tombstone and reproposes it. Both requests get 503.

The key then answers 404, and lists its versions but no marker, so `undelete` cannot find it. A retry of either request ends that state.
`TestLosingWriteKeepsTheMarkerOfAWinningDelete` showed it in 20 of 20 runs. Without `deleteHiddenEntries`, the marker is listed. The checker accepts the history.

| option | cost |
| --- | --- |
| Keep hidden markers, as before. | Every DELETE that fails after its marker joins the history with the next write. That needs one fault, where this bug needs three overlapping requests. |
| Delete them after the head's commit. | The marker is listed in between, and stays after a crash. |
| If a marker's counter exceeds the source's, call `ExcludeCounter` first and start over. | It reproposes the object, which fails for a lost one and may need space. It is the likely fix, and has not been tried. |

## Changed tests

| test | verdict |
| --- | --- |
| `TestRemovalOutlastsTheArchiveOfALosingWrite` | Its two cases had replaced the original schedule, in which the losing write ends before the next one. That is a third case again. The broken variant is caught. |
| `TestConcurrentVersionedWritesAllSucceed` | Stricter. The broken variant has 184 releases, against a limit of 120. |
| `TestRetiredCopyCountsAsLostUntilItHasHealed`, `TestLossBesideARetiredCopyNeedsOnlyARecovery` | The assertions are the same. The source's outage cannot satisfy them: `hasRetiredCopy` ignores a directory of the initial placement, and the source is ready again before they run. |
| `TestDisksWithoutTheirLogsFormNoQuorum` | It deletes more files, with the same assertions. It no longer reaches a salvage from the payload log, which it had reached only by chance. |
| `TestSetIsNotUnavailableWhileItSwitches`, `moveWithoutSource`, `TestWalksWriteBackAnUnstableTombstoneInADeletedPrefix`, `TestScaledSeeds`, `TestBurstIsServedAtCapacityAndAnsweredInTime` | Stricter. |
| `TestBacklogOfABurstIsShortBesideOtherClients` | It replaces `TestBacklogIsHalvedBesideOtherClients`, with the same tolerance. |
| `TestWideSeeds` | **Looser:** 1 seed instead of 3, because seed 1 [fails at times](review-grid-0.4.0.md). Seed 0 has no conditional or versioned requests, so the default run of this test has none. |
| `requireWaveBounds` | **Looser:** both the limit of fetches and that of walks now grow with the number of blocks. |
| the simulation's watchdog | **Looser:** 616 s instead of 120 s for 992 nodes. |

## Product fixes

| fix | result |
| --- | --- |
| A move's source keeps its change log. | The log's limit and a full disk still trim it. Only the committer uses the map. |
| Scans do not yield for new keys. | They skip only the pause, never a key. Such a page is also exempt from `maintenance.move_bytes_per_second`, as the change log is. |
| A marker's removal promotes first. | Each repeated step sees a live head or another request's change, and 30 s bound them. The removal of an absent version cannot reach one that failed its `If-Match`. |
| Lifecycle scans are scheduled by generation and set. | The interval is positive, so the loop always sleeps. One deletion that keeps failing repeats its set's whole scan of the bucket every hour. |
| Sockets copy while 16 are stalled. | No lock is held across a wait. A socket that is closed with unacknowledged spliced bytes counts as stalled for 2 minutes, even if its peer reads at once. So 16 clients that do not keep their connections can turn splicing off, which costs only CPU time. |
| A damaged run is decoded stripe by stripe. | The recursion has one level, and the joined blocks have the layout of a run. |
| A barrier waits for up to 100 round trips. | The bound is 3 s. An idle cluster with a round trip of 30 ms also waits that long for a hung feed. |
