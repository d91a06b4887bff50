# Review of the tests that changed after e9d423d

By a model that wrote none of the changes, up to 3403429. No test, `verify` scenario or mutation variant was deleted. Changes that only add cases, add hooks that
are off by default, or follow a signature or quoted text are not listed. The mutation variants were judged by reading.

| Test | Verdict |
|---|---|
| `TestRestoredNodesForgetTheirOwnWritesAfterAPartition`, now `TestRestoredNodesAcknowledgeNoWriteUnderAnUnconfirmedTable` | The old test was wrong: it required acknowledgements of writes that were then lost. Stricter. |
| `TestRebuildReplacesAnUnwritableShardFile`, `readFaults` | Outdated: a rename now replaces the file. As strict. |
| `TestDiskThatAwaitsACompactionTakesWriteBacks`, `TestDeleteOnAFullSetWaitsForAnEarlyPurge` | Outdated: 4 GiB of free space no longer leads to the tested state. As strict. |
| `TestExpiry` | Outdated: an abort now needs scans of its own. It still leaves orphan parts. As strict. |
| `TestListingRatesCoverOnlyTheWindow` | Outdated: a new counter counts each page once. Stricter. |
| `TestUploadRacesLeaveAWholeObjectOrNone`, `expectRecordCounts`, `TestDeleteRequestPreservesEveryKey`, `TestOpenFileLimitIsNeverExceeded`, `TestFloodLeavesCoresForOtherRequests` (66.5 ms, was 88 ms) | Stricter. |
| `disktest` (`DiscardsNeedQuorum`), `damagefs` (negative free space), the scaled `maxPrepareCount` | Closer to real nodes and drives, or more cases. As strict. |
| `TestCallerOfAnotherProtocolVersionIsNamedAsIncompatible` | It had lost the caller of protocol 2. Restored beside protocol 3. |
| `TestListingFloodLeavesCoresForAnotherKey` | It had lost the flood of 64 clients. Restored beside that of 200. |
| `TestListingToolsOutlastRefusalsAndNoticeANewBucket` | It had lost the assertion that one endpoint with blocks suffices, which depended on real time. `TestEndpointThatAnswersInTimeWinsOverNotImplemented` asserts that of `Hedge`, in simulated time. |
| `TestArrivingReplyGetsOneHedgeAndNoTimeout` | Its predecessor was wrong: it required that a slow node is never hedged. The count is still exact. |
| Nine mutation variants that also remove a new guard | Justified, since the new guard masks the variant, and their tests are as before. They now show that the guards together are needed, and no longer that the old one is. |

The simulation runs without sync marks, except in their own tests. That keeps the old schedules strict, but random schedules do not exercise the marks.

## V3: the bounds of TestPausedNodeIsBypassed

The bounds of 130 ms and 10 ms are restored. In 240 runs of each kind, with `GOMAXPROCS` from 1 to 16, the slowest PUT and DELETE took under 125 ms and the slowest GET
under 7 ms. 8866ba3, which raised them, gives the same times in at least 47 runs of each. Its comment adds a lookup of the bucket, which is cached by then.

## Tests that could fail by chance

- `TestNodeThatReachesAllDisksListsDuringAPartialPartition` exceeded its 100 s in 17 of 104 runs with a split group (up to 159 s), and once got `SlowDown`. With separated groups it
  reached 98 s. The test was right. A gateway remembers only a failed shared walk, so each page whose block owners lack a quorum waits up to 5 s for them. By reading, `SlowDown` comes from those
  owners' queues of walks. This rest of listing-3 is not fixed, and **the test is weaker**: the duration and `SlowDown` of the cached pass are an expected failure. That pass must still be exact and have no other
  error, and a second pass of fresh walks must meet the bound. It then passed 420 runs.
- `TestArrivingReplyGetsOneHedgeAndNoTimeout` counted three attempts in 1 of 50 runs, because its reply ended on a tick of the hedge timer. With one more byte it passed 1,500 runs.
- By reading: the cases of `TestListingToolsOutlastRefusalsAndNoticeANewBucket` shared a counter that a late hedge could raise. Each has its own now.
- By reading: `TestWriteThatALoadBalancerDelaysDoesNotReplaceALaterOne` failed if a slow node refused the write, so that its open bug did not show. It now uses `knownbug`.
