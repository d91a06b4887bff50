# Review of the loosened and unreliable tests

The reviewer wrote none of these tests, and read every changed line of the existing tests from 3e411dd to acb8e4a2. All runs were on a saturated machine with 32 cores.

## Three rare 503s of wide schedules

None of them depends on the grid, and none lost data.

### A copy onto itself waited for a write that did not exist

A purge refused the copy's commit. Its retry took the counter above the purge's cutoff, which is the set's highest counter and was that of a conditional write of another key.
The copy took it for a promise of its own key, and polled for 2 s, twice. The clean-up, which runs every 200 ms in that schedule, then aborted its prepares. With the default settings, the copy only took 2 s longer.

It now waits only for a promise that a disk reports. `TestSelfCopyDoesNotWaitForThePurgeCutoff` failed in 3 of 3 runs before.

The cause came from the two saved traces. Seed 1 no longer shows it: at acb8e4a2 it passed 260 of 260 runs, where an earlier commit had failed 2 of 29.
So the runs after the fix show only that the restored seeds are reliable: 300 of 300 for seed 1, and 132 of 132 each for seeds 0 and 2.

### An upload began while the nodes exchanged tables

The record of a cluster restart changes the lineage id, and a gateway had it 0.4 s later than a set. Each disk of that set refused its calls with `ErrMoving`.
Other writes wait for the table. An upload above the inline size begins with its blocks, dropped every disk, and could not read its body again. Scaled seed 1557 showed that, 2.9 s after the start.

It now sends a block again for up to 3 s, while its set serves. Test: `TestWriteWaitsForTheRecordOfAClusterRestart`.

### A versioned completion outlasted the maintenance intervals (open)

Scaled seed 1022 fails in 6 of 46 runs, and 1706 failed in the same way: 1 of 829 scaled wide seeds from 1000 on, of which a third are versioned.
The completion archives its source and decides its upload between its prepare and its commit. With syncs of up to 40 ms that took 0.72 s.
Those schedules clean up every 200 ms and purge every second, and a retired disk lets both run while a node is away. The defaults are a minute.

| option | verdict |
| --- | --- |
| Start over under a new counter once the commit is proved lost. | The next attempt takes as long. |
| Let both intervals grow with the sync latency. | It changes what the settings promise, and removes most purges from the schedules with slow syncs. |
| Draw longer intervals for versioned schedules. | That changes the test to fit the system. |
| Document the limit. | Chosen. The id is short-intervals. |

## Changed tests

| test | verdict |
| --- | --- |
| `TestWideSeeds` | **Restored** to 3 seeds. |
| `TestFailedConditionalWriteDoesNotReplaceTheWinner` | **Restored.** The bucket's random id selects the disk of the key's lock. Unless that was the hidden disk, one in four, the lock told the winner to take a higher counter, and the broken variant was harmless. The test now hides that disk, and catches the variant in 100 of 100 runs without a loop. |
| `TestClientsThatRetryAtOnceAreRefusedAtABoundedRate` | **Restored:** `TestHandlerBoundsTheRefusalsOfClientsThatRetryAtOnce` passes through the handler. |
| `TestRelayedWritesWithPartialLinks` | **Stricter.** It had been adapted to the new first relay. It now cuts each node off in turn, so it depends on no order of relays. |
| the watchdog | **Restored** to 2 minutes for any size. It had counted the wait for a core, and CI runs the simulation at idle priority. It now counts CPU time, or the time without a runnable goroutine. The start of 992 nodes took 24 s of that. A deadlock and a loop that were added for a trial both ended the process. |
| `TestNodeWithAllLinksServesDuringPartitionsOfTheGrid` | **Stricter, but not as first written.** It always lists. While groups are split, a page may take 90 s instead of 30: 1 of 380 partitions exceeded 30 s, and most of those that split every group have a page of 12 to 22 s. It still reads the bucket's record first. Both are open bugs with tests. |
| shared walks in `TestGridSurvivesTheLossOfEachRack` | **Replaced.** An owner serves 9 walks for each round, and the rounds depend on when gateways notice the failure: 18 or 27, against a bound of 30. The test now allows 2 concurrent calls from each intermediary. A variant that merges nothing has 6 or more. The 992 nodes have no failure, and keep the old bound. |
| `requireWaveBounds` | **Right.** Fetches and walks are proportional to the blocks, whose number is random. In 360 waves they reached at most 0.78 and 0.75 of their bounds. |
| peers outside the grid | **Right** for 992 nodes, which have 915 without the grid. Among 80 nodes the list of permitted methods is the check. |
| `TestBurstIsServedAtCapacityAndAnsweredInTime` | **Looser, by design:** 4.3 s instead of 2 for an acknowledged write. A gateway cannot tell an open loop from a closed one whose requests wait for 3 s, and `TestImportBesideListingsIsNotRefused` requires that it refuses none of those. The bound is the documented 4 s and the service time. A refusal still takes at most 2 s. |
| `TestStandbyCoversPositionOfUnresponsiveHolder` | **Right.** It had forbidden a repetition that the protocol allows. |
| `TestDisksWithoutTheirLogsFormNoQuorum`, `TestIdleDiskForgetsItsLatency`, the quantiles of `TestListingRatesCoverOnlyTheWindow` | They follow changes of the product, and assert as much as before. |

A page in a split group could be bounded at about 25 s, by not extending the wait for a shared walk after that for a block. In an overload of a wide cluster, all gateways would then walk by themselves 10 s earlier (I23). That was not built, because it needs a measurement on many machines.

No other test was found that catches its variant by chance. With `-mutation-runs`, the 48 variants of conditional writes, versions, expiry and this review were each caught in 12 of 12 runs, and 33 of the other 145 in 6 of 6. The rest were not repeated.

## Tests of moves depended on the host's free space

The planner kept 5% of each file system free, so it refused to move a few megabytes on a large host disk that other files had nearly filled. Users of `shardwalk dev` had the same refusal.
The reserve is now 5% of the free space and the cluster's own data, which is about the same on a dedicated drive. `TestFirstReleaseMovesToNewNodes` passed on a file system of 299 GiB with 3% free.
The disks' own reserve of up to 4 GiB remains.

## Hidden markers (versions-marker-1)

No loss was found in `deleteHiddenEntries`. This is a result of reading.

| risk | why it is excluded |
| --- | --- |
| A slow write scans after later ones, and finds real versions above its source. | Their entries were archived under higher counters than its tombstones. |
| An entry above a live head is a real version. | A promotion takes the newest entry under its promise, and a new version's time exceeds every entry's. |
| The marker's DELETE wins after the marker is deleted. | Below the source's counter it has lost. Between the source and the promise, the reproposal excludes it first. Above the promise, the marker outlasts the tombstone. |
| A DELETE deletes its own marker. | It stores that afterwards, and starts over only before it. |

A marker that arrives after the next write's promise still escapes: versions-late-marker.

## Open bugs that had no test

`known_bugs_versions_test.go` and `known_bugs_refusals_test.go` in the simulation, and `known_bugs_test.go` in `mirror`, have 15 new tests. One more case was [fixed](../bugs/writes/promotion-clock.md).
