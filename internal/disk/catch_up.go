package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// This file has the changes that only a disk's own catch-up may make (I5). Each names the start that it
// belongs to, and fails with diskapi.ErrBootChanged in another one or once the disk votes.

// Inspect returns the recovery state of an online disk.
func (h *Host) Inspect(id layout.DiskID) (*diskapi.Status, error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return nil, err
	}
	return d.inspectRecovery(), nil
}

func (d *Disk) inspectRecovery() *diskapi.Status {
	status, refusedAt := d.view.Load().getHealingStatus(), d.lastSpaceRefusal.Load()
	status.MissingPayloadBytes = int64(status.MissingPayloadCount) * d.meanMissingObjectSize.Load()
	status.SyncLatency = d.syncLatency.get()
	status.RefusesDeletes = d.refusesRecords.Load() || d.space.BlocksReproposal() || refusedAt != nil && time.Since(*refusedAt) < time.Second
	return status
}

func (h *Host) mutateDisk(ctx context.Context, id layout.DiskID, apply func(*batch) error) error {
	d, err := h.GetDisk(id)
	if err == nil {
		_, err = d.mutate(ctx, apply)
	}
	return err
}

func (h *Host) mutateBeforeVoting(ctx context.Context, id layout.DiskID, bootID uint64, apply func(*batch) error) error {
	return h.mutateDisk(ctx, id, func(b *batch) error {
		if err := b.checkBootID(bootID); err != nil {
			return err
		}
		if b.isVoting || b.state.Handoff.IsSealed {
			return fmt.Errorf("%w: %s votes already or is sealed", diskapi.ErrBootChanged, id)
		}
		if err := b.checkServiceDurable(id); err != nil {
			return err
		}
		return apply(b)
	})
}

// SetBoot syncs the disk's own boot number. It also records whether the statuses of its peers show it to be an
// older copy of itself, because the new number erases that evidence.
func (h *Host) SetBoot(ctx context.Context, id layout.DiskID, bootID uint64, boot uint32, peers []*diskapi.Status) error {
	return h.mutateBeforeVoting(ctx, id, bootID, func(b *batch) error {
		isRestored := b.state.IsRestored || !b.isStillRetired(peers) && slices.ContainsFunc(peers, b.isOlderThanSeenBy)
		state := b.editState()
		// A copy of a retired disk may stand in for one that has rejoined and voted since.
		state.IsRestored, state.IsRetired = isRestored, state.IsRetired && !isRestored
		for _, peer := range peers {
			state.WasSuperseded = state.WasSuperseded || peer.State.KnownBoots[id.Index] > state.KnownBoots[id.Index]
			// Unlike a sync cursor, such a head may name a boot that the disk has evicted. So it only prevents a deferred backlog.
			if b.lacksSyncedEntry(peer.PeerHeads[id.Index]) {
				state.PeerHeads = nil
			}
		}
		state.KnownBoots[id.Index], b.hasChosenBoot = boot, true
		state.Upgrade = max(state.Upgrade, diskapi.UpgradeBootChosen)
		return nil
	})
}

// isStillRetired reports whether no peer knows a boot of this disk after its retirement. Their cursors are then from
// before it, and the set no longer relies on any record that the disk had.
func (v *view) isStillRetired(peers []*diskapi.Status) bool {
	var knownBoot uint32
	for _, peer := range peers {
		knownBoot = max(knownBoot, peer.State.KnownBoots[v.state.Disk.Index])
	}
	return v.state.IsRetired && diskapi.IsRetiredBoot(knownBoot)
}

// isOlderThanSeenBy reports whether peer has read changes of this disk that it has lost since it last voted. It
// ignores a cursor from before that, which a peer that was absent may hold for a loss that is long healed.
func (v *view) isOlderThanSeenBy(peer *diskapi.Status) bool {
	index := v.state.Disk.Index
	cursor := peer.SyncCursors[index]
	isRecent := cursor.BootID == v.state.VotingBootID || peer.State.KnownBoots[index] > v.state.KnownBoots[index]
	return isRecent && v.isBeyondLog(cursor)
}

// MarkRetired makes the disk rejoin as if blank, but keeps its records and payloads for the catch-up to
// compare. It reopens the disk, so that no catch-up of a peer goes on copying from it.
func (h *Host) MarkRetired(ctx context.Context, id layout.DiskID, bootID uint64) error {
	return h.markIncomplete(ctx, id, bootID, "it was retired", func(state *protocolState) { state.IsRetired = true })
}

// MarkDiverged sets Status.IsDiverged.
func (h *Host) MarkDiverged(ctx context.Context, id layout.DiskID, bootID uint64) error {
	return h.mutateBeforeVoting(ctx, id, bootID, func(b *batch) error {
		b.editState().IsDiverged = true
		return nil
	})
}

// MarkExcluded is MarkRetired for a disk that a recovery has replaced. It counts as blank, and forgets the boots of the lost disks.
func (h *Host) MarkExcluded(ctx context.Context, id layout.DiskID, bootID uint64) error {
	return h.markIncomplete(ctx, id, bootID, "its set was recovered without it", func(state *protocolState) {
		state.IsRetired = false
		clear(state.KnownBoots)
	})
}

func (h *Host) markIncomplete(ctx context.Context, id layout.DiskID, bootID uint64, reason string, edit func(*protocolState)) error {
	var marked *Disk
	err := h.mutateBeforeVoting(ctx, id, bootID, func(b *batch) error {
		state := b.editState()
		state.WasComplete, state.Floor, state.SyncCursors, state.PeerHeads, marked = false, 0, nil, nil, b.disk
		edit(state)
		return nil
	})
	if err == nil {
		marked.Reopen(errors.New(reason + ", so it rejoins as if blank"))
	}
	return err
}

// StoreCatchUpRecords stores each change that has a higher version or, with overwrites, any change; an
// absent record then removes the key. Removals are logged too, so that a peer's catch-up looks at the key.
func (h *Host) StoreCatchUpRecords(ctx context.Context, id layout.DiskID, bootID uint64, changes []diskapi.Change, overwrites bool) error {
	d, err := h.GetDisk(id)
	if err != nil {
		return err
	}
	for _, part := range splitItems(d, changes, getChangeSize) {
		if err := h.storeCatchUpPart(ctx, id, bootID, part, overwrites); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) storeCatchUpPart(ctx context.Context, id layout.DiskID, bootID uint64, changes []diskapi.Change, overwrites bool) error {
	return h.mutateBeforeVoting(ctx, id, bootID, func(b *batch) error {
		// The journal gets small ballast files until a quarter is left. Without one for the next start, the disk stays offline.
		if b.isIndexFull && b.disk.space.CountSmallFiles() < space.SmallBallastCount/2-1 {
			return space.ConvertError(syscall.ENOSPC)
		}
		if isStored, err := b.storeNewRecords(changes); isStored || err != nil {
			return err
		}
		for _, change := range changes {
			// A source's change log may reach back to before it took over its parent's directory.
			if b.disk.isOutOfRange(b.state, change.Key) {
				continue
			}
			hasVersion, err := b.hasVersion(change.Key, change.Record.Version)
			if err == nil && (overwrites || !hasVersion) {
				err = b.replaceRecord(change.Key, change.Record)
			}
			if err != nil {
				return err
			}
			if change.Record.Kind == record.KindAbsent {
				b.logChange(change)
			}
		}
		return nil
	})
}

// FinishCatchUp adopts the sources' state and highest version, and lets the disk vote once that is synced.
// peerCursors are the sources' cursors into this disk's log.
func (h *Host) FinishCatchUp(ctx context.Context, state *diskapi.AdvanceRequest, highest uint64, peerCursors []diskapi.Cursor) error {
	if err := h.storeLeadingMarks(ctx, state); err != nil {
		return err
	}
	return h.mutateBeforeVoting(ctx, state.Disk, state.BootID, func(b *batch) error {
		if err := b.validateStep(state); err != nil {
			return err
		}
		stamp, own := b.disk.readDirectoryStamp(), b.editState()
		own.HasLostState = own.HasLostState || !own.WasComplete || b.isRolledBack || stamp != own.DirectoryStamp || slices.ContainsFunc(peerCursors, b.isBeyondLog)
		own.WasComplete, own.IsRestored, own.IsRetired, own.WasSuperseded = true, false, false, false
		own.VotingBootID, own.DirectoryStamp, own.Upgrade = own.BootID, stamp, diskapi.UpgradeCaughtUp
		own.VotedBoot, own.IsDiverged = own.KnownBoots[state.Disk.Index], false
		own.HasVotedInVersion4 = true
		own.JoinedRecovery, own.FinishedRecovery = max(own.JoinedRecovery, state.Recovery), max(own.FinishedRecovery, state.Recovery)
		// The records are synced, so the disk is current even if this batch is lost.
		if err := b.endCopy(); err != nil {
			b.disk.logger.Warn("the disk counts as a copy again at its next start", "error", err)
		}
		b.isVoting, b.isRolledBack, b.highest = true, false, max(b.highest, highest)
		return b.applyStep(state)
	})
}

// storeLeadingMarks stores all but the last part of the orphan marks of state. The floor target keeps them from expiring early (I11).
func (h *Host) storeLeadingMarks(ctx context.Context, state *diskapi.AdvanceRequest) error {
	d, err := h.GetDisk(state.Disk)
	if err != nil {
		return err
	}
	parts := splitItems(d, state.OrphanMarks, getMarkSize)
	for index := 0; index < len(parts)-1 && err == nil; index++ {
		err = h.mutateBeforeVoting(ctx, state.Disk, state.BootID, func(b *batch) error {
			return b.applyStep(&diskapi.AdvanceRequest{FloorTarget: state.FloorTarget, OrphanMarks: parts[index]})
		})
	}
	return err
}

// readDirectoryStamp returns a value that a restart keeps and a copy of the directory changes: the time at which
// the file system last changed the inode of the identity file. Copying tools cannot preserve that time.
func (d *Disk) readDirectoryStamp() int64 { return d.directory.readStamp() }

func (d *directory) readStamp() int64 {
	info, err := d.fileSystem.Stat(d.fileSystem.PathJoin(d.path, identity.FileName))
	if drive.IgnoreNotExist(err) != nil { // Its inode may be damaged for good.
		info, err = d.fileSystem.Stat(d.fileSystem.PathJoin(d.path, identity.BackupFileName))
	}
	if err != nil {
		return 0
	}
	return drive.GetChangeTime(info).UnixNano()
}

// isBeyondLog reports whether a peer has read entries that this log never had, so that the disk is an old copy.
func (v *view) isBeyondLog(cursor diskapi.Cursor) bool {
	return cursor.Sequence > v.getTrimmedSequence() && v.validateCursor(cursor) != nil
}

// MarkPreparesRebuilt clears Status.MayLackPrepares. Unlike the other changes, it is for a disk that votes.
func (h *Host) MarkPreparesRebuilt(ctx context.Context, id layout.DiskID, bootID uint64) error {
	return h.mutateDisk(ctx, id, func(b *batch) error {
		if err := b.checkBootID(bootID); err != nil {
			return err
		}
		b.editState().HasLostState, b.hasRebuiltPrepares = false, true
		return nil
	})
}
