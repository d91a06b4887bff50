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

## The tests that changed after d4fb3b9

By another model that wrote none of the changes, up to 7f2c0a9. No `verify` scenario, checker or mutation variant was deleted. The product passes every restored assertion.

| Test | Verdict |
|---|---|
| The variant "a proxy's lease never expires" | **Was weaker**: it also removed the due confirmations. But after a confirmation of over 250 ms, the next is not due within 5 s. The single edit is restored, and a case with a slow confirmation caught it in 60 of 60 runs. |
| `TestSeeds` | **Was weaker**: 23 of its 40 schedules got sync marks, which can mask other rules. `TestSeedsWithoutSyncMarks` repeats the 13 of them that can lose data. |
| `TestNoPassEndsBeyondParity`, `TestNoCachedPageFollowsARequestWithoutAQuorum` | Their new latency keeps a due confirmation from masking their guards. The case without latency is restored beside it. |
| `TestProxyOutlastsItsOnlyEndpoint` | **Was weaker** than the expected failure of X3: its first PUT still gets 503. That is an expected failure again. |
| The expected failures of leads-1 and operator-7 | Their cases are ordinary tests now, but the rest of each bug had no test. `TestKnownBugCopyOfAStoppedNodeIsAccepted` and `TestKnownBugBackupOfVersion2OverTheSameVersionIsNotRefused` show them. The latter imitates the files of 0.2.0. |
| `TestCallSelectsTheNextNode`, `TestWriteEndsAfterTwoRelaysRefuse` | The old tests required A3. The bound of two calls for each request remains, plus two probes in all. |
| `TestFormerAddressIsAcceptedButNotDialed`, the case "ambiguous substitute", `TestSetThatIsRestoredAsAWholeServesDespiteItsSyncMarks`, `TestStalledRequestsDoNotCountTowardTheLimit` | The old tests required placement-4, A18, recheck-2 and V2. Their replacements assert as much. The manual of e9d423d already had a restore empty the cache directories. |
| `TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket` | Outdated: it drops the scans that readiness now needs. It has the same assertion, and caught its variant in 6 of 6 runs. |
| `TestFullCopyAppliesDeletes` | It waits 1 s longer than its expected failure did. That hides nothing: it passed 8 of 8 runs without the wait. |
| `TestPausedNodeSeesADelayOfTheLastByte`, `TestReadOfASalvagedPayloadDelaysNoOtherWrite`, the other expected failures that became ordinary | The same cases, now asserted. |
| `TestNodeThatReachesAllDisksListsDuringAPartialPartition`, `recoverWithoutLoss`, `TestTransientFaultSeeds`, the budget of data loss, `corruptFiles` | Stricter. The first is no longer weaker, as it was above. |
| `TestMoveSeeds` | A schedule with flipped bits stops one node fewer for each, which is still `P` faults. None of the six default seeds draws them, and two now have sync marks. |
| `skipTableConfirmation` | By reading: the check of commits that it also removes enforces the same rule on the disks. |
| `TestLimitAppliesToSmallUploadsOnceTheirBodyHasArrived` | New since d4fb3b9, but **looser** than the test that 395c655 deleted: two thirds of the limit's rate suffice ([V2](../bugs/overload/V2.md)). |

The judgements in [T9](../bugs/tests/T9.md), [T10](../bugs/tests/T10.md) and [T11](../bugs/tests/T11.md) agree with the changed tests, by reading. Their counts of runs were not repeated. CI does not run `wrong-clocks`; it passed one run on real processes.

The new expected failures of suspects-7, suspects-12, sequences-4, C17, L4, V1 and V2 each showed their bug. That of C8 was only read. Those of V1 and V2 model the node's load, and that of sequences-4 imitates the kill.
That of suspects-7 holds back the blocks instead of encoding a huge object, so it shows that the page waits, but not for how long.

### Failures by chance

`TestEndOfAWriteIsNotRetransmittedForLong` needs a pooled connection, and `net/http` drops one whose writer ends over 50 ms after the response. An injected delay of 80 ms failed it.
It now repeats its first request until the connection is kept, and passes with that delay.

Most other new ordinary tests ran 40 to 2,000 times, with `GOMAXPROCS` 2 or 16 and a load average of up to 285 on 32 cores. None failed.
The latest ones ran 24 times, those with real processes 4 times, and `TestRetirementSeeds` and `TestSeedsWithoutSyncMarks` 3 times. `TestTransientFaultSeedsWithInvertedScope` was not run.

## The tests that changed after 7f2c0a9

By a third model that wrote none of the changes, up to 4f29517. No test was deleted, one changed, and the others are new.

**The reversed case of `TestSmallWriteIsRetransmittedIfItsNodeSeesTheDelay` is right, and as strict.** The old case required the rule that caused [ordering-2](../bugs/writes/ordering-2.md). The test still asserts
an exact value for each write. It fails with that rule restored, and if no write is limited. The rule's purpose moved to the node, whose test fails without its 64 s.
By reading, that constant covers the handshake, but not the up to 20 s that a node then waits for the header. That needs a proxy that is paused during a partition of over a minute, and was not tried.

Each new test outside `e2e` failed with its fix reverted, once each: those of `rawsocket` (3), `forward`, `rpctest`, `journal`, `disk` (2), `s3api`, `object` (2) and the simulation.
The four new tests in `e2e` were only read and repeated.

The test of [commits-3](../bugs/node-identity/commits-3.md) fails without the drive's report, but **passed without the exception for reopened drives**. A new case fails without it in 5 of 5 runs.
Only the script covers the node's use of the report. With that reverted, it lost 23 of 40 PUTs.

## The tests that changed after 4f29517

Each was checked by a model that did not write the change.

| test | result |
| --- | --- |
| `sendConcurrently`, in the tests of memory limits | The bounds on memory are unchanged. A truncated response used to fail the test, and now needs a counted eviction of a stalled client, which the manual allows. An unexplained one still fails. |
| `TestPartialRebuildDoesNotHideAnEarlierGeneration` | Stricter. |
| `TestWrongClocksDoNotChangeTheAgeOfAToken`, `startLoadBalancer` | As strict. |
| `TestFewSuspectPeersDoNotRaiseTheRoundTrip`, `TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip` | Weaker, as [pages-3b](../bugs/listing/pages-3.md) intends: a node whose few peers are silent now reports no delay only if another node answers. Neither covers more than 8 other nodes. |
| `sendConcurrently`, by a second model | Narrower: evictions are not matched to requests, so they can excuse a truncation with another cause, and a run with many cut responses uses less memory. |
| `TestEndOfAWriteIsNotRetransmittedForLong` | Narrower: the loss starts at the probe. The loss of a streamed body's earlier bytes, and of a whole small request, is left to the scripts of consistency-1. |
| the script of rewrites-2 | The same assertion, but with `s3.trusted_load_balancers`. Without it the 403 remains. |
| the script of rewrites-4 | It became an expected failure, because it is [intermittent](../bugs/writes/syncs-11.md). Only `TestRestartedSelfCopyWaitsForASlowWrite` still guards that fix. |
| other changes in `proxy`, `s3api`, `rawsocket` and their scripts | As strict or stricter. |

### The tests of recoveries, renames and copies

By a model that wrote none of the changes, mostly by reading.

| test | result |
| --- | --- |
| `TestCallerThatCannotBeDialedIsAcceptedFromItsHost` | **Weaker.** Its refused dial now has the opposite expectation, which is the open bug [rejoins-1](../bugs/node-identity/rejoins-1.md); that script keeps the old case as an expected failure. It also no longer requires that the first call succeeds. That is not restored, since the call can time out during the probe of 3 s. |
| `TestKnownBugCopyOfAStoppedNodeIsAccepted` | Its two old cases are assertions now. It **had lost** the caller that the callee's file lacks, which `TestUnknownCallerThatCannotBeDialedIsAcceptedFromAnyHost` restores. It has the set-up of the test above and the opposite verdict, so it records a limit that no fix can end. |
| `TestFormerNameNeedsAStoppedSuccessorAndHealthyQuorums` | Stricter, but **nothing tested** a return while an unrelated set is down. `TestFormerNameNeedsNoUnrelatedSet` does. Its other gaps were [rejoins-3](../bugs/node-identity/rejoins-3.md) and [rejoins-4](../bugs/node-identity/rejoins-4.md). |
| `TestInterruptedBranchGivesWayToAColdStart` | Stricter than its expected failure. It fails with `YieldsTo` disabled. `TestBranchThatRacesWithAColdStartSplitsNoCluster` only logs the command's result, and so did not notice the new error of a lost race. |
| The scripts `leads/1` and `commits/1`, and the list of open bugs | Stricter. Only unit tests still cover a copy that calls from an unrelated address. |
| `TestDamagedLastWriteOnAllDisksNeedsARecovery`, `TestForeignDirectoriesAreRefusedAndUnchanged`, `TestMigrationSurvivesACrashAtEveryOperation`, `TestClusterFileAgainstThePlacementTable` | As strict, or more cases. |
| `TestOtherSetsRevealAnExcludedDisk`, the script `formats/1` | New, but weak. The first missed [rejoins-2 and rejoins-5](../bugs/restore/rejoins-2.md), which have tests now. The script is skipped without `SHARDWALK_0_3_0_BIN`. |
| the changes for disk version 4 and for refreshed backups, in `internal/disk` | As strict or stricter. The removed expected failure of sequences-4 has a stricter successor. |
| `TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket`, the test of swaps-1b, `TestMultipartSelfCopyOutlastsAPurge`, the variant "a repeated damage report restarts the rebuild" | As strict or stricter. |
| The variants that also remove the coordinator's record of a recovery | One did not need that edit, which was taken back. "a recovery fences only its own set" does, so no variant shows that the command's own fence is needed. |

## Strictness that was restored after dd53f11

| test | change |
| --- | --- |
| `sendConcurrently` | The request log marks an evicted response. Each truncated one needs that mark under its own request id, and is requested again until it is whole. |
| `TestEndOfAWriteIsNotRetransmittedForLong` | `TestWholeSmallWriteIsNotRetransmittedForLong` and `TestStreamedWriteIsNotCompletedAfterItsEarlierBytesWereLost` cover the two losses. The first fails without the kernel's timeout, and the second without the wait for the acknowledgement. |

## The tests of state directories, and earlier changes of scripts

By a model that wrote none of the changes, at 0acc37a. Three scripts entered git already changed, so their verdicts rest on runs and not on a diff.

| test | result |
| --- | --- |
| `TestOnlyAHandshakeShowsAnotherNodeAtAnAddress`, and the test files of swapped drives, former machines and state directories | As strict. The last missed [owners-1](../bugs/node-identity/owners-1.md), [owners-4](../bugs/node-identity/owners-4.md) and [owners-6](../bugs/node-identity/owners-6.md). The new test of a stopped successor passes if 1 of 5 attempts does, so it would miss an intermittent wrong "stopped". |
| The list of open bugs, and the gzip case of `TestClientsBehindExampleLoadBalancers` | Stricter. |
| `TestFewSuspectPeersDoNotRaiseTheRoundTrip`, `TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip` | Stricter: they catch 5 of 5 mutations, and the earlier ones 3. |
| the script `operations/1` | **Weaker**, as the changed manual is. It passes on 0.3.0 too. `operations/1b` keeps the reported case as an open bug. |
| the script `relays/5` | As strict. It ignores the exit status. |
| the script `volumes/3` | **Weaker**: no run had the inode of the index directory, which still keeps its disk offline. `volumes/3b` now does, as an open bug. |

## The tests of write order, plans, healing and restores

By three more models that wrote none of the changes, up to 5ca8462. Tests that are not listed are as strict or stricter.

| test | result |
| --- | --- |
| The script `relays/4b` | It **had been deleted**, and is restored. |
| The new scripts `probes/3b` and `backups/1b` | They passed if every request was refused. The first now needs 90% of its PUTs to succeed, and the control of the second must be served. No other model has checked those two edits. |
| `sendConcurrently` | Stricter than in 0.3.1, but still **weaker** than in 0.3.0: an evicted request is repeated without a bound, and may end in 503. |
| `TestRestoredFilesSurviveAPowerLossAfterTheOpen` | The same assertions, but the sync of [backups-4](../bugs/restore/backups-4.md) masks that of `syncCopiedFiles`, whose removal no test detects. A case that replaced only the identity files did not detect it either, and was dropped. |
| `TestTwoCopiesAreRefusedWhileTheManifestTailIsUnreadable` | The same assertions, with `DiscardsNeedQuorum`, which real nodes always set. |
| The script `owners/1`, by a further model, up to 3af1623 | **Weaker** than its finder's: it accepts a refused start, and follows its advice. `TestKnownBugReturnToTheFirstNameAndDiskPathsIsRefused` shows that refusal. |

## The late changes of 0.4.0

By a model that wrote none of the changes, for the commits after e2b9d6a up to 3896506. Tests that are not listed are as strict or stricter.

### The loss budget of the move schedules

`mayDamage` was changed after [move seed 2005](review-state-0.4.0.md#move-seed-2005) failed now and then. Without the change, 5 of 175 runs failed. Each set that had no quorum had retired a disk, and then lost a second one.

**The schedule exceeded the fault model.** The guarantees already counted a retired disk as lost until it returns, and a blank one until it has healed. A quorum decided the retirement (I13), and I16 covers only as many failures as the plan reports.

The retirement needs no failed node, however. In the trace that was followed call by call, the copy's last call was pending when a partition of 150 ms dropped its messages. The handoff waited for that call's timeout of 10 s, and `retire_after` was 1 s.
The move then finished and dropped a healthy source. The default is an hour, and TCP would repeat the message or fail the call, so the product is unchanged. A finish that waits for each retired copy whose nodes answer was rejected: a stuck copy would block the move, with no command to give it up.
`TestLossBesideARetiredCopyNeedsOnlyARecovery` runs the excluded schedule. The copy has kept its shards, and `recover` restores every object.

**The change excluded too much.** It counted every retired or blank disk of any child, also a finished copy or a directory that was taken over. Those return with their data, so after a move no schedule wiped a node beside one.
The budget now counts only a directory that has never been seen complete. `TestDiskThatIsRetiredAfterItsHandoffDoesNotCountAsLost` fails under the wider rule. Seed 2005 passed 100 of 100 runs, seed 5 (the only default seed that retires) 40 of 40, and 141 other seeds with retirement once each.
The injector looks at the disks only before each burst of faults, so a copy that finishes and is retired between two bursts still counts as lost.

### Other tests

| test | result |
| --- | --- |
| `TestReaderDoesNotConfirmAWriteThatAConditionalOneExcludes` | As strict. The product's wait and the client's timeout both grew by 500 ms, and the test fails without its reproposal. The variant "a reader ignores promises" is still detected, and so are the six other variants of conditional writes that were run. |
| `TestWithheldTicketDoesNotExcludeOtherWrites` | As strict. The full pool is the only case in which a write still keeps its slot, and with a free pool the expected 503 would not occur. `TestWriteThatWaitsForItsTicketDelaysNoOtherWrite` covers the former set-up, and allows no delay at all. |
| `TestRecoveryUsesTheShardsOfADiskThatMissedARestore` | It got a repeated `restore` after it had failed now and then. Without that, 2 of 190 runs failed, both with a refused `recover` and no loss. The emptied node had adopted the absent copy's table. It cannot tell a restored cluster from a drill (I17), so the step is needed, and the log and the manual name it. **The refusal did not**, and now does. `TestRefusedRecoveryNamesTheRestoreThatAnEmptiedNodeHasMissed` forces that order. |
| The script `pages/2` | As strict. The wait ages only the key that must not be listed. |
| `TestReproductions` | A script that lacks an earlier release's executable is skipped and no longer fails. Four others no longer hide a crash as an inconclusive run. |
| The scenario `full-disks`, and the volumes of the scripts | As strict. Their set-up copies disks, which now need an adoption. The faults and checks are unchanged. |
| Four tests of `sync` with large parts | The same assertions under the real clock. Three of them are now also skipped by `-short`. |
| `TestInterruptedRestoreServesNoRevokedKeyAndCanBeRepeated`, `TestSecondSite`, the billing example, `TestAlertRulesUseExportedMetrics` | Stricter. |

### The fixes of the same period

Those in `ticket`, `presence`, `quorum`, `object`, `node` and `disk` were read, and so was the restore that counts as a recovery. That one [could repeat its version](../bugs/restore/restore-repeated-version.md), and lost restored objects. These suspicions were wrong, by reading alone:

- **A payload scan that a stop cuts short** would report a live file as empty. `readIndex` returns the disk's failure after every scan.
- **Concurrent deletes of an upload's decisions** would exchange one admission slot twice. Only objects, parts and access keys ask for a ticket, and the deletes of parts have no client.
- **A proxy and its gateway** would disagree on the final probe's time. Both derive it from the same `X-Forwarded-For`.
- **A page of changes or lookups that ends at its byte limit** would pass for the last one. No caller infers the end from a count.

### The last changes

By a further model, up to 5aa8d0c. It found no loss and no wrong answer, and changed no product code.

| test | result |
| --- | --- |
| `TestBallastRepaysASmallDeficitOfTheSuperuser` | Stricter. It keeps both assertions, and fails if a growing deficit is repaid. `TestRepeatedDeficitsOfTheSuperuserLeaveHalfOfTheBallast` still fails if the sum of the repayments is reset at each check. |
| `TestPassSucceedsButIsNotExactWithoutItsFeed` | As strict. It loses the watch in every read, keeps its assertions, and requires exactly three reads. |
| The script `admin/3`, with `admin/harness.py` | As strict. It shows its bug on 54e775a and e9d423d, and holds now. |
| The script `pages/2` | As strict: it fails on the same two releases, and holds now. Its rewritten keys are all later than `OLD`'s start, so it does not show that another modification time alone lists a key. |
| The scenario `replace-every-disk` | As strict, by reading: the blank disks must still refuse requests, and no acknowledged write may be missing after the return. It no longer copies more than parity disks back, which is a restore now. |

**The [repeated read](../decisions/tools/watch-failover.md)** was read with `diff`, the manifests, `--apply-changes` and the listing of `sync`, and so was the failover. Its tests had used only the source's own changes.
`TestConsumersApplyTheChangesOfAReread` and `TestRereadKeepsTheKeysThatAreWrittenAroundItsFinalInstant` add the first three, and undecided keys. They passed at once, and fail if the differences override the new watch. `sync` was not run with a lost watch.
`ls --output` of 8,001 long random keys stayed exact with a missing, a full and a 2 MiB `TMPDIR`. But the blocks yield their space only when their own write fails.
With `TMPDIR` and the 8 MB manifest on one file system of 10 MiB, **`ls` failed with "no space left on device", where d802bf2 succeeds**. By reading, the blocks can take the space of `--apply-changes` and `diff` in the same way. That is still open.

**The [version of a restore](../bugs/restore/restore-repeated-version.md)** holds with correct clocks. Its limit also causes an outage. `TestRestoreOutranksTheVersionsAfterItsBackup` was run with a clock that was a day ahead during the first restore.
In 3 of 3 runs, nodes 2 and 3 then did not become ready. After one more `restore`, disk 2 was given up, and the set still had only two voting disks. No `recover` was tried. Unlike `recover`, `restore` does not take its time from the median clock of the set.

**The superuser's deficit and the payload collector** were read. A sync that fails with `ENOSPC` cannot pass for a refused relocation, because `payloadLog.sync` does not wrap that error.
A program of root that allocates a block every few seconds prevents every repayment, as the manual implies.

A second model read f363575. `TestRecoveryOutranksARestoreWithAFastClock` now sets every clock ahead, which is what still raises a restore's version, and keeps its assertion. It is as strict.
