package disk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/restore"
)

// This file has the steps by which a restore makes a copy current. Package rebalance has the protocol.

// copiedTableName is the metadata with the placement table that a copy had, after the number of its foreign stamp (8).
const copiedTableName = "copied-placement"

// CopyStatus is what a restore needs to know about a disk.
type CopyStatus struct {
	diskapi.Status
	// VotedHead is the last log entry of the last boot in which the disk voted.
	VotedHead diskapi.Cursor
	// MayBeCopy is set until a restore, if an open has found no creation stamp and a changed identity file, as after a copy or a chown.
	MayBeCopy bool
}

func (v *view) isCopy() bool { return v.hasForeignStamp || v.state.HasCopiedParent }

// IsCopy reports whether the directory's files were copied, and it has not been made current since.
func (d *Disk) IsCopy() bool { return d.view.Load().isCopy() }

// WasUpgraded reports whether this boot has converted an earlier format. Nothing tells such a directory from its copy.
func (d *Disk) WasUpgraded() bool { return d.wasUpgraded }

// GetCopyStatus returns the synced state.
func (d *Disk) GetCopyStatus() *CopyStatus {
	current := d.view.Load()
	status := &CopyStatus{Status: *current.getHealingStatus(), VotedHead: current.getCursor(), MayBeCopy: current.state.MayBeCopy}
	for _, boot := range current.state.PastBoots {
		if boot.BootID == current.state.VotingBootID {
			status.VotedHead = diskapi.Cursor{BootID: boot.BootID, Sequence: boot.LastSequence}
		}
	}
	return status
}

// checkCreationStamps precedes startBoot.
func (b *batch) checkCreationStamps() {
	d := b.disk
	d.wasUpgraded = b.state.FormatVersion < identity.FormatVersion
	switch {
	case len(d.openingStamps.Foreign) == 0:
	case b.state.WasComplete || d.IsRoot():
		b.hasForeignStamp = true
		d.logger.Warn("disk directory is a copy, and counts as an older one until it has caught up or is restored")
	default:
		// It has no state to rely on, and the target of a move never catches up.
		_ = d.copies.RemoveForeignStamps(d.openingStamps) // The next open repeats this.
	}
}

// endCopy makes the disk current.
func (b *batch) endCopy() error {
	if b.state.HasCopiedParent {
		b.editState().HasCopiedParent = false
	}
	if !b.hasForeignStamp {
		return nil
	}
	b.hasForeignStamp = false
	b.setMetadata(copiedTableName, nil)
	return b.disk.copies.RemoveForeignStamps(b.disk.openingStamps)
}

// encodeCopyNumber tells this copy from the directory that it was taken from, which may have been a copy too.
func (d *Disk) encodeCopyNumber() []byte {
	return binary.BigEndian.AppendUint64(nil, slices.Max(append([]uint64{restore.CopyStampNumber}, d.openingStamps.Foreign...)))
}

// LoadCopiedTable returns the result that LoadTable had when the directory was copied, or nil unless it is a copy.
func (d *Disk) LoadCopiedTable() ([]byte, error) {
	if !d.view.Load().hasForeignStamp {
		return nil, nil
	}
	// StoreTable replaces this table only together with the entry that is read afterwards.
	current, err := d.LoadTable()
	stored, storedErr := d.getMetadata(copiedTableName)
	if copied, isOwn := bytes.CutPrefix(stored, d.encodeCopyNumber()); isOwn {
		current = copied
	}
	return current, errors.Join(err, storedErr)
}

func (b *batch) setCopiedTable(encoded []byte) {
	if b.hasForeignStamp {
		b.setMetadata(copiedTableName, append(b.disk.encodeCopyNumber(), encoded...))
	}
}

// SyncFiles makes all files of the directory durable, whichever program wrote them.
func (d *Disk) SyncFiles(ctx context.Context) error {
	// On the disk's own file system, the watchdog would take a long sync for a hung drive.
	return restore.SyncAllFiles(drive.NewFS(ctx, d.options.FS), d.path)
}

// PrepareAdoption keeps a disk that is behind its sync mark an older copy without that mark.
// Unless encodedTable is nil, it replaces the result of LoadCopiedTable.
func (d *Disk) PrepareAdoption(ctx context.Context, encodedTable []byte) error {
	_, err := d.waitForMutation(ctx, len(encodedTable), func(b *batch) error {
		if b.isRolledBack && !b.hasForeignStamp {
			if err := restore.StampAsCopy(d.fileSystem, d.getIndexPath()); err != nil {
				return err
			}
			b.hasForeignStamp = true
		}
		b.isIsolated, b.isRolledBack, b.markedRecovery = true, false, 0
		if encodedTable != nil {
			b.setCopiedTable(encodedTable)
		}
		return nil
	})
	return err
}

// JoinRestore raises Status.JoinedRecovery to recovery. It fails on a sealed disk, whose children may have its state already.
func (d *Disk) JoinRestore(ctx context.Context, recovery uint64) error {
	_, err := d.mutate(ctx, func(b *batch) error {
		if b.state.Handoff.IsSealed {
			return errors.New("a set has switched since the survey")
		}
		b.editState().JoinedRecovery = max(b.state.JoinedRecovery, recovery)
		return nil
	})
	return err
}

// AdoptCopy makes the disk count as current. It still catches up before it votes (I5). recovery is zero, or what all
// surveyed disks of its set have got from JoinRestore. The set then excludes each disk that lacks it (I17).
func (d *Disk) AdoptCopy(ctx context.Context, recovery uint64) error {
	_, err := d.mutate(ctx, func(b *batch) error {
		if recovery > b.state.FinishedRecovery {
			b.editState().FinishedRecovery = recovery
		}
		if b.state.MayBeCopy {
			b.editState().MayBeCopy = false
		}
		return b.endCopy()
	})
	return err
}

// ReplaceHistory gives a directory that is not complete the encoded table of another history, forgets its part in the handoffs
// of the former, and reopens it. It skips a subdirectory with content, which stays refused under that table.
func (d *Disk) ReplaceHistory(ctx context.Context, encodedTable []byte) error {
	progress, err := d.getMetadata(copyProgressName)
	if err != nil || !d.IsRoot() && (len(progress) > 0 || d.GetHandoffStatus().RecordCount > 0) {
		return err
	}
	_, err = d.waitForMutation(ctx, len(encodedTable), func(b *batch) error {
		b.isIsolated, b.editState().Handoff = true, handoffState{}
		b.setMetadata(tableMetadataName, encodedTable)
		return nil
	})
	if err == nil {
		d.Reopen(errors.New("a restore has replaced its placement table"))
	}
	return err
}

// RemoveSyncMarks durably removes all marks of the node, also those of disks that a backup lacks. A voting disk writes its own again.
func (h *Host) RemoveSyncMarks() error {
	marks := h.options.SyncMarks
	if marks.Path == "" {
		return nil
	}
	names, err := marks.FS.List(marks.Path)
	if err != nil {
		return drive.IgnoreNotExist(err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprintf("synced-%x-", h.options.ClusterID)) {
			err = errors.Join(err, drive.IgnoreNotExist(drive.RemoveFile(marks.FS, marks.FS.PathJoin(marks.Path, name))))
		}
	}
	return errors.Join(err, drive.SyncDirectory(marks.FS, marks.Path))
}

// ListOpenDirectories returns the current boots of the node's online root directories and subdirectories, by their ids.
func (h *Host) ListOpenDirectories() map[layout.DiskID]*Disk {
	opened := map[layout.DiskID]*Disk{}
	addDirectories := func(host *Host) {
		for _, id := range host.ids {
			if d, err := host.getDirectoryDisk(id); err == nil {
				opened[id] = d
			}
		}
	}
	addDirectories(h)
	h.subdirectories.forEachHost(addDirectories)
	return opened
}
