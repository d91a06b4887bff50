# The payload collector took a full disk offline

Found by an independent model, which traced the intermittent failure of `TestDeletesFreeSpaceAfterAnotherProgramTookTheReserve/10240/ext4_unprivileged`
(1 of 59 runs). The notes of 0.3.2 had guessed that it was [suspects-9](suspects-9.md), because both end in "disk is full".

**Cause.** A relocation declares size 0, so `makeRoom` reserved 15 KiB of the journal. `sealPayloads` treated its payloads like a client's, and copied up to 128 KiB
to the journal. If the payload log's own write got `ENOSPC`, it copied all 512 KiB. The entry had to extend its segment, and a failed append takes the disk offline.

**Options.**

| option | result |
| --- | --- |
| Make the batch sync the payload log | Ends the first case (0 of 4 runs fail, against 4 of 4 with relocations of 110 KiB). A failed write still falls back to the journal. |
| Declare the relocation's size | The journal of a full disk has no 512 KiB to give, and the collector is what frees space. |
| **Write the payloads first, and store their locations only afterwards** | Chosen. The old copies stay valid, so a failed write is a plain refusal. |

The migration of version 1's payloads had the same fault, and shares `moveSyncedPayloads`. On a disk without its reserve, a batch moves at most 128 payloads,
because 256 locations and two copies of the log's last sector can also exceed the reserved room.

**Tests.** `TestRelocationCopiesNoPayloadToTheJournal` saw the journal grow by 113,292 bytes without the fix. `TestRelocationThatDoesNotFitLeavesTheDiskOnline` saw the disk go offline.

**What remains,** by reading: a client's shard of 12 KiB or more still falls back to the journal if all free space and the ballast vanish between the last health check and its write.
The disk then goes offline and opens again, and the write is not acknowledged. Avoiding that would cost every such write a preallocation.

**A refusal kept empty files.** An independent model found that a refused relocation ended the round before any file was deleted. Under a user's quota statfs reports free space, so every round chose more live payloads than fit.
After two thirds of 117 MiB were deleted, the log grew to 121 MiB and stayed there. `emptyPayloadFiles` now lets the round delete the victims that no location names any more (`TestRefusedRelocationDoesNotKeepEmptyPayloadFiles`).
