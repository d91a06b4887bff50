# storage-10: a brief unmount made every disk discard its index

**Found by** an independent model that tested storage.

**Symptom.** The drives of a 3+1 set were unmounted for 3 s, and one GET arrived meanwhile. All four disks returned blank, and the set was lost.

**Cause.** Pebble opens a table at its first read, and reports a missing file as corruption. The supervisor remembered that, and quarantined the index once the drive was back. The wider mistake, shared with discards-3, -5, -9 and -12, was that one disk took an irreversible step on evidence that a transient fault gives all disks of a set at once.

**Fix.** A missing file ends the boot, but is no corruption. Every loss that a disk decides on itself now passes `checkDiscard` (internal/disk/discard.go): the damage must last for 5 s, or 30 s for a read error, and Q other disks must vote. Until then the disk is *withheld*. It is offline, and each attempt to open it starts with a read-only check of the MANIFEST, the journal and the tables. A blank disk could not catch up without that quorum either, so the wait takes nothing from the set. A missing index directory passes the same check. A corruption that a running disk meets must be confirmed by the next open, or end a second boot.

Beyond parity, `recover` must report before it changes anything. It reads each withheld disk through a *preview*: the ordinary open, discard and salvage, run on a file system that keeps its changes in memory (internal/disk/preview.go, drive/overlay.go). `--confirm` passes all its refusals on the previews, allows the discards, and then runs again on the real disks. In a handoff, a copy whose source is withheld answers as blank, and the recovery of its set lets that source discard (internal/store/rebalance/withheld_sources.go).

**Tried and rejected.** 
- A gate of Q *healthy* disks deadlocks, because a peer's rebuild may need a shard that only the salvage of the withheld disk supplies.
- Renaming a quarantined index back is unsafe: the blank open has rewritten its journal and moved its payload files.
- The prototype refused the dry run of `recover` while disks were withheld, and discarded before the command's other refusals.
- My first version refused every recovery of a set that had been moved, and of a child whose sources were withheld. `TestRecoveryOfFaultedDisksAfterAMove` and `TestRecoveryOfFaultedDisksAtEachStepOfAMove` found both.
- Retrying with a writable open replaced the MANIFEST every 2 s, which also broke the preview that had linked to it.

**Tests.** `TestReadDuringAnUnmountKeepsTheIndex`, `TestTransientFaultOnAllDisksLosesNothing`, `TestOnlyAConfirmedRecoveryDiscardsFaultedIndexes` and `TestDamagedIndexBesideAMissingShardHeals`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** Real damage starts to heal 5 or 30 s later. Each open reads the MANIFEST and the journal's unflushed segments twice, and all tables after a corruption or a read error. A preview holds its disk's journal and list of payloads in memory. Three RPC methods are new.
