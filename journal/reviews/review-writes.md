# A reading of the write path, the disk and healing

## Problem

The journal, the order of writes and the new healing rules were new, and the random schedules passed. A model that had written
none of it went through `disk`, `quorum`, `relay`, `object`, `heal`, `bucket` and `accesskey`, looking for schedules that lose data. Each finding
below has a test that failed before its fix, or that fails in a variant built without it.

## Findings

| schedule | fix | test |
| --- | --- | --- |
| **No fault at all.** A batch seals a payload file and waits for its sync. The collector finds no location in that file, and deletes it. The disk acknowledges, and does not know that the shard is gone. | The collector lists the files from inside a batch. | `TestCollectorKeepsTheFileOfABatchInFlight` |
| The sync of a recycled journal file fails with ENOSPC. The next file gets the same segment number, and an open may replay the empty one and delete the other. | The failed file is removed, or the disk goes offline. | `TestFailedRecyclingLeavesNoSecondFileOfASegment` |
| Shard files are deleted on one disk after another. Every disk stays healthy until its weekly scrub. | A sample of files before readiness and every 2 s; one miss checks them all. | `TestDeletedShardFilesAreRebuilt` |
| `rm DISK/*` removes only the identity files. Nothing notices, and the next restart discards every index. | They are written again. | `TestDeletedIdentityFilesAreWrittenAgain` |
| A copy is written over a running disk. Inodes and the journal's size stay the same. | A changed identity file ends the boot. | `TestCopyOverARunningDiskEndsItsBoot` |
| The active payload file is truncated, and the next write extends it over the hole. | The size is checked before each write of the buffer. | `TestTruncatedPayloadFileIsNotExtendedOverTheHole` |
| An abort reaches one disk, and the write wins on a restored one. A third disk restarts, adopts the abort and drops its shard. Neither version is readable. | Shards are dropped in a second step, after every disk has the mark. | `TestInterruptedAbortKeepsTheShards` |
| That write is written back to one disk, which restarts and drops it too, after it has dropped the old version. | A disk keeps its own aborted record unless a peer knows a later boot of it. The first guess was that this needs a round of consensus. | `TestOnlyHolderKeepsAWriteThatWonDuringItsAbort` |
| The floor target assumed that every write reserves its counter. A copy onto itself does not, so its mark expired above the floor, and an old copy revived it without shards. | The target is above the rewrite's counter. | `TestOldCopyDoesNotReviveAbortedSelfCopy` |
| A silent write commits if it came first on `P + 1` disks, but a copy onto itself ignored reservations unless nearly all disks had them. The abandoned write replaced the acknowledged copy. | One remembered reservation suffices. Only the bounds for forgotten ones are outvoted. | `TestAbandonedWriteDoesNotReplaceALaterSelfCopy` |
| An abandoned `key rotate` replaces the secret that its repetition returned. | Access keys get the checks of I10. | `TestAbandonedRotationKeepsTheLaterSecret` |
| A full disk that awaits a compaction refuses write-backs. Listings and the purge need those, and the compaction needs the purge. | Only commits are refused. | `TestDiskThatAwaitsACompactionTakesWriteBacks` |
| A disk whose prepared file was deleted counted as proof that the write never had enough shards. | Only a disk without the prepare is a witness. | `TestDeletedShardFileIsNoEvidenceAgainstAFailedWrite` |
| The scrub skipped uncommitted shards, so damage to them added up. | It verifies prepares first. | `TestScrubRepairsUncommittedShards` |
| A snapshot of any age passed for a restart, if the disk had only prepared since. | A prepare advances the log, and peers store a cursor behind it. A discard does not count a disk with an undecided write. | `TestRolledBackSnapshotWaitsForTheAbsentDisk`, `TestReplaceCommandWaitsForAnUndecidedWrite` |
| A set that a recovery could not fence gets its old disks back, and takes writes into a lost bucket. | A set that starts without a quorum asks other sets for the fence. | `TestSetThatMissedARecoveryLearnsItsFence` |
| A DeleteBucket is paused after its second scan. A recovery restores the bucket, a PUT is acknowledged, and the deletion then decides the next slot. | The recovery's fence refuses that decision. | `TestDeletionFromBeforeARecoveryIsRefused` |

Three of them lie between two parts that are each right alone: the floor target, the two thresholds of `P + 1`, and the refused write-backs.
The simulation could hardly find the first: its disks seldom fill a payload file.

On a `dev` cluster with 60 objects and boto3, each node in turn lost its shard files, and then all restarted: 30 objects were readable before the fix and 60 after it.
With the identity files deleted instead, the cluster did not become ready before the fix, and served all 60 after it.

## Options that lost

| option | why |
| --- | --- |
| Keep every restarted disk unready while a write is undecided | After a power loss with one dead disk, several disks can stay unready. Retiring the dead one needs Q healthy disks, so that would never end. |
| Record the journal's position outside the drive | It is rolled back together with a virtual machine, and costs a write for each batch. The peers' cursors are not. |
| Hand a recovery's fence to the blank disks of the other lost set | It leaves with them when the originals return. |
| While a disk is down, let a copy onto itself skip an undecided write instead of answering 503 | A reader that reaches the disk can return that write between the copy's read and its commit. Refusing its write-back leaves the key unreadable if the copy then fails. Only retired disks are left out now, so a retirement ends the 503s at once instead of at the next purge. |
| Check every shard file at each start | One seek for each file, before a disk with millions is ready. |

## Still open

- A disk that stops within 3 s of a failed write and is then rolled back equals one that never received it ([healing](../../docs/design/healing.md#limits)).
- The fence is copied only if another set answers within 1 s, because a set must be able to start alone.

## Suspicions that proved wrong

- **A replay lowers the listed size of a payload file** below that of a later checkpoint. The journal's appends continue at exactly that offset.
- **A key reference points before the checkpoint.** A checkpoint clears all positions.
- **Recycling, collection and ENOSPC lose data across several crashes.** `TestCrashLoopKeepsEveryPayload` passed 200 seeds, after the first two fixes.
- **A superseded write is acknowledged too early.** Its successor was reserved after its own first phase, and has been read by quorum.
- **The odd counters of 0.1.0 pass for rewrites.** A rewrite then shares the counter and wins by its write id.
- **A retired disk weakens a catch-up's quorum.** The members were synced first, so it is a known non-holder.
- **A pass with a token goes on after its bucket was lost.** It does, from blocks that were walked before, which G2 to G4 allow. A new pass gets `NoSuchBucket`.
- One wrong guess went the other way: the test of the floor target passed at first, because the disks still had the aborted payload in memory.

Cached listings observe both fences (`TestRecoveryInvalidatesCachedListings`, `TestCachedListingOfAnObjectPreventsBucketDeletion`). These tests, that of
the clock jump and that of the "corrupt shard" warning now each have a broken variant that they catch.

## Review of changed fault tests

| test | verdict |
| --- | --- |
| `TestAcceptanceRulesSurvivePowerLoss` | Weaker. Accepting the write-back of an aborted write is right only while that write has its shards, which was not so. The test now requires the accepted write to have its payload, and its client's prepare to be refused. |
| `TestRecoverSetWithoutSurvivors` | Weaker: any second record passed. It now requires the fence. |
| `TestRejoinedDiskIsNotRetiredAgain` | As strict. A retirement now needs the links of a quorum to fail, and the test catches its broken variant. |
| `TestSeeds` | Weaker: three of four schedules had a third of their length. The 40 default seeds have their full length again. |
| `TestFullDiskRefusesOnlyPayloads` | Lost its bound on refused compactions. Restored as `TestCompactionWithoutSpaceIsRetriedRarely`. |
| `TestExpiry` | No longer ran the periodic task. Restored as `TestNodesExpireUploadsWithoutACommand`. |
| `TestDamagedIndexNeverHasGaps`, `TestCheckClassifiesHistories`, the bucket model | Stricter. |
| `TestSendWithPausedRelays`, `TestSlowRelayIsAvoidedAndNoDiskIsWaitedFor` | Stricter: a quorum of replies is required where none was, in no more time. |
| `TestReductionsPreserveTheVerdict`, `TestManyOverlappingPutsReachAVerdict` | Replaced. The new check may miss only a late failed delete, which the old model allowed. |
| `TestTrimmedLogReleasesItsTables`, `TestLogIsTrimmedToThePreviousPurge`, `TestChangeLogAcrossBootsRestoresAndTrims` | The same properties of the journal, the first two in `TestJournalIsKeptOnlyWhileAPeerMayNeedIt`. |
| `TestBlocksInUseDoNotEvictEachOther`, `TestCollectNamesReadsEverySet` | Deleted with the code that they tested. |
| `TestHighLoadLeavesTheSharedRelay` | Replaced by a test of the formula alone. `TestHighRateSpreadsGatewaysOverRelays` checks the routes again. The backlog no longer selects a relay. |
| The others | Renames and new signatures. All 15 earlier broken variants are still built. |

## A second reading

Another model went through the range digests, the journal, checkpoints, the payload log, the migration, batched rebuilds and the fixes above.
It found no schedule that loses an acknowledged write or gives a wrong listing. A race-detector run of the digest, collector and journal tests passed.

| schedule | fix | test |
| --- | --- | --- |
| Another program fills a small drive, and keys of 900 bytes are deleted. A batch outgrows its journal file, and the failed append takes the disk offline. Each reopen uses ballast, until none succeeds. | Batches and purges of about 6 KiB once half of the reserve is gone. | `TestDeletesWithoutTheReserveExtendNoJournalFile` |
| That program goes from over three reserves to nothing between two health checks, so there is no ballast for a compaction. Deletes get 507, and listings 503. | That ballast is kept below 2 GiB of free space. | `TestSmallFileSystemAlwaysKeepsRoomForACompaction` |
| With the ballast, deletes got 507 until the next purge. | Disks refuse the reservation instead of the commit, so the gateway can wait and take a new counter. The set purges after 2 s. | `TestDeleteOnAFullSetWaitsForAnEarlyPurge` |
| A walk's source hangs, and so does the spare that replaces it. A quorum of digests waits 10 s for a run. | After 400 ms, more than P disks have been asked for a run. | `TestWalkDoesNotWaitForTheSpareOfItsSource` |
| A drive is unmounted at its first start after `init` or the upgrade. | `/etc/fstab` stands in for the record. | `TestUnmountedDriveWithoutARecordStaysOffline` |
| A late read keeps a collected payload file open, with its space. | The read evicts it. | `TestLateReadKeepsNoCollectedFileOpen` |
| `Sscanf` reads at most six digits for `%06d`, so a start leaves unlisted files from number 1,000,000 on. | `%d` | `TestOpenRemovesUnlistedPayloadFiles` |

Reading missed the first two. They showed on a `dev` cluster with 48 MiB of tmpfs for each disk, under boto3's `DeleteObjects`: the disk tests delete one key
at a time, and wait for the ballast before they fill the drive.

### Small reads

A manifest or shard now costs a `pread` of the payload log on each of Q disks, where 0.1.0 found it in the block cache. In a profile of PUT, GET, HEAD and DELETE,
that read has 2.4% of all samples, which is more than the whole growth of the disk's read. Accounting and throttling have 0.4%. A HEAD now asks two disks for the manifest,
which had [gained nothing](../measurements/targets.md) in 0.1.0. A GET cannot tell in advance whether it needs `N - 2P` shards or Q.

Server CPU in ms for each request, on 16 nodes with 2 disks in tmpfs and a busy machine, in three alternating runs of `bench scenario small-objects --objects 20000`:

| | 0.1.0 | before | after |
| --- | --- | --- | --- |
| HEAD | 0.52, 0.58, 0.67 | 0.67, 0.64, 0.71 | 0.57, 0.57, 0.65 |
| GET, unchanged | 0.64, 0.72, 0.75 | 0.70, 0.70, 0.73 | 0.68, 0.72, 0.78 |

### Gaps that stay

| gap | why |
| --- | --- |
| Damage in the last journal entry | After a power loss it equals a torn write. Telling them apart takes a second sync before each reply, or a checksum for each sector and drives that never tear one. After a mere kill, an unsynced marker would do, at one more write for each batch. Within parity the catch-up repairs it either way. |
| A rollback within 3 s of a failed write | The disk is identical to one that never received the write, and no peer has stored the difference. |
| 503 for a copy onto itself while a disk is down | Avoidable, but only if each key is a consensus register, in which a reader proposes a failed write again under a new ballot. |
| One large write-back or catch-up batch can still outgrow a journal file on an exhausted drive. | It is a single mutation, which its sender would have to split. |

### Suspicions that proved wrong

- **Equal digests of differently cut ranges hide a key.** Both spans contain the request's start, and each disk reports its own end.
- **A digest lags a record that a read has returned.** Until the digest is published, the record counts as unsynced, and its write-back waits for that.
- **A deferred update starts a range, and a reader drops the split.** Such an update is never deferred.
- **The key filter's build misses a key through an old snapshot.** The snapshot is from the build's own batch or a later one, whose keys are added directly.
- **A replay undoes a checkpoint's unjournaled writes.** They are in the same Pebble batch as the checkpoint's position.
- **Hidden records without payloads keep a split disk unready.** Readiness follows the list, not the count.

### The first reading's tests

No earlier fault test became weaker. `TestInspectionDecidesOnlyWithEveryDisk` panicked, because its replies had no boot numbers; it now covers retired disks too.
Two broken variants got a second edit, since each rule now has a redundant one. So no variant shows that the count of more than P holders of an aborted write,
or the feed's own fence of all buckets, is needed by itself.
