# Final review of listings and sync for 0.4.0

A reviewer who wrote none of the code read the changes from acb8e4a2 to e4fd09da in walks, disks, objects, the change feed, healing and `sync`, and aimed faults at them.
The machine had load averages of 200 to 400, so only answers and counts were judged.

## Findings

| finding | found by | fix |
| --- | --- | --- |
| A walk could skip a key that a conditional write replaced at that instant. | reading | [deleted-span-views](../bugs/listing/deleted-span-views.md) |
| `sync --check --delete=false` called equal objects different. | real cluster | [check-kept-objects](../bugs/clients/check-kept-objects.md) |
| No test of the walker failed if it ignored the contested keys of a deleted span. The disk's test had taken over that step. | a broken variant | `TestWalksDoNotSkipATombstoneThatAPromiseExcludes` |

Not changed: without `--delete`, `kept` counts the source's listing before its changes. After 3,000 writes during a listing, it was 159 where 457 objects remained. No decision depends on it.

## Real clusters

| subject | faults | result |
| --- | --- | --- |
| Deletion of 20,000 or 30,000 flat keys by three clients, with writes among them, at 3+1 and 6+2, and purges every 6 to 40 s | 108 kills, pauses, wiped disks and kills of all nodes | 3,757 passes of pages, with a delimiter, from a random key, and of `ls`. None lacked, repeated or revived a key. 1,637 of them ran with the comparison by digests. |
| `sync --check` with 11 known differences, under overwrites, and paused for up to 8 s | 24 kills and pauses | 57 runs were exact, and reported those 11. |
| `sync --delete` to a bucket and a directory, under renames | 23 kills and pauses | 67 runs, and no content was ever absent from the destination. |
| 3,000 writes while a relay held the watch of a sync, in six modes | in half, a kill of one or three of four nodes | 9 of 11 runs gave the differences of the final states. The other two had `--delete=false`. After the fix, 3 of 3 did. |
| 39 large objects with uneven, empty and copied parts, gaps in the part numbers, and each kind of checksum | bits flipped between `sync` and either store | 11 runs, and no wrong byte. With 12 flips a run succeeded; with over 300, the affected keys failed. |
| Data of d802bf2 and acb8e4a2, opened after a kill of all nodes | then a wiped disk, a damaged manifest, missing tables or a copied directory | 32 restarts. The first PUT of 3 MiB got 200 each time, and all content was equal. |
| `verify`: `kill-all` and `grow-and-shrink` | theirs | no violation |

One more restart, with missing tables, had not finished when the script's timeout ended it after 4 minutes. Two other clusters made little progress in those minutes too. Its logs were not kept, so the cause is unknown. Eight other runs of that step passed.

`TestWalksOfARandomDeletionKeepEveryAnswer` builds random states of lagging and purging disks. It passed with 120 seeds. Its 16 default seeds catch a skip on any quorum, and a skip on `Q - P` equal digests.
Its first version caught neither: it only compared answers, and an object returns only after the loss of a disk. It now requires a stable tombstone for each omitted object.

## Moved code

The bodies of all functions were compared with their identifiers masked. The remaining differences, and the renamed identifiers, were read.
The moves out of `internal/disk` and `store/rebalance` change no behaviour. A failed sync of a shard file now passes through `containError`, which still ends the boot.

## Changed tests

The tests under `internal` were compared in the same way. Apart from names and setup:

| test | verdict |
| --- | --- |
| `TestDeletedSpanEndsBeforeEachKeyThatNeedsAMerge` | It was looser, as described above. With the new test of the walker it is as strict. |
| `TestVersion1TokenIsAccepted` | Reversed with the feature. A token of version 2 is now pinned. |
| `TestGridSurvivesTheLossOfEachRack` | It bounds concurrent walks instead of their total, and catches an intermediary that merges nothing. The total remains in the test without failures. |
| `TestNodeWithAllLinksServesDuringPartitionsOfTheGrid` | Stricter: it always lists. A page may take 90 s while groups are split, which is a known issue. |
| `TestFailedConditionalWriteDoesNotReplaceTheWinner` | One run that targets the lock's node replaces 50 with a fixed node. It also reads from every quorum. |
| `TestRelayedWritesWithPartialLinks`, `TestWideSeeds` | More cases. |
| `TestRebuildYieldsOnlyToClientsAndEnds` | It counts after 1 s instead of 3 s, because that rebuild now has a larger share. It belongs to the review of background work. |
| the tests of `disk`, `walk`, `mirror`, `inventory` and exact passes | No assertion was removed or widened. |
