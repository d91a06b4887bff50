package placement

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// This file has a node's rules before a restore and after it: whose tables it adopts, and when it names the command (I17).

const (
	// restoreNoticeLifetime is how long other nodes repeat that a set awaits a restore. Each exchange shortens it by restoreNoticeCost.
	restoreNoticeLifetime, restoreNoticeCost = 10 * time.Second, time.Second
	copyCheckInterval                        = time.Second
)

// RestoreNotice explains a failure while AwaitsRestore is true. It names no node or path.
const RestoreNotice = `disks of the cluster are copies, which may be outdated; if it was restored from a backup or moved, run "shardwalk restore --confirm"`

// listRoots yields the online root directories by drive.
func listRoots(disks *disk.Host) iter.Seq2[int, *disk.Disk] {
	return func(yield func(int, *disk.Disk) bool) {
		for drive := range disks.DriveCount() {
			if root, err := disks.GetRootDisk(drive); err == nil && !yield(drive, root) {
				return
			}
		}
	}
}

// inspectRoots reports whether a drive is a copy, and whether one may be a backup of an earlier release.
func (s *Service) inspectRoots() (hasCopy, hasUpgrade bool) {
	for _, root := range listRoots(s.options.Disks) {
		hasCopy, hasUpgrade = hasCopy || root.IsCopy(), hasUpgrade || root.WasUpgraded() && !s.restart.isConfirmed.Load()
	}
	return hasCopy, hasUpgrade
}

// belongsToOtherRestore reports whether a restore separates the node from the cluster with table. Only a restore changes the
// RestoreID of a node, unless it has no table or has copies, so a restored cluster and its original never exchange one.
func (s *Service) belongsToOtherRestore(own, table *layout.Table) bool {
	if own.RestoreID == table.RestoreID || len(own.Branches) == 0 {
		return false
	}
	hasCopy, _ := s.inspectRoots()
	return !hasCopy || !own.Precedes(table.Lineage)
}

// mayBeOriginalTable reports whether a node with copies must ignore the later table of offer. Gateways and emptied nodes
// keep the table from after the backup until a restore replaces it. A tentative table belongs to an operator's recovery.
func (s *Service) mayBeOriginalTable(own, table *layout.Table, offer *tableOffer) bool {
	if offer.HasData || offer.IsAnnouncement || own.IsTentative || table.IsTentative || len(own.Branches) == 0 {
		return false
	}
	hasCopy, hasUpgrade := s.inspectRoots()
	return hasCopy || hasUpgrade
}

// adoptEmptyRoots ends the copies that hold no disk, and so never catch up, once the node's disks have.
func (s *Service) adoptEmptyRoots(ctx context.Context) {
	for hasCopy, _ := s.inspectRoots(); hasCopy && timing.Sleep(ctx, copyCheckInterval); hasCopy, _ = s.inspectRoots() {
		if !s.IsTableKnown() || !s.options.Heal.IsReady() {
			continue
		}
		for _, root := range listRoots(s.options.Disks) {
			if root.IsCopy() && !root.GetState().WasComplete {
				_ = root.AdoptCopy(ctx, 0) // The next check repeats it.
			}
		}
	}
}

// AwaitsRestore reports whether copied disks may be why a set has no quorum.
func (s *Service) AwaitsRestore() bool {
	return s.restoreNotice.getLifetime() > 0 || slices.ContainsFunc(s.options.Heal.GetStatus(), func(status heal.DiskStatus) bool { return status.IsCopy })
}

// CheckRestored fails if the whole cluster has been stopped, and cannot start because a set awaits a restore. Any other set may
// have been left out of that restore, and its later state would pass for the backup's.
func (s *Service) CheckRestored() error {
	if !s.restart.isConfirmed.Load() && s.restoreNotice.getLifetime() > 0 {
		return fmt.Errorf("%w: a set awaits a restore", quorum.ErrNoQuorum)
	}
	return nil
}

// restoreNotice passes on from node to node that a set awaits a restore.
type restoreNotice struct {
	heal *heal.Service
	// endTime is the time until which a peer has reported such a set.
	endTime atomic.Pointer[time.Time]
}

// getLifetime returns tableOffer.RestoreNoticeLifetime.
func (n *restoreNotice) getLifetime() time.Duration {
	if slices.ContainsFunc(n.heal.GetStatus(), func(status heal.DiskStatus) bool { return status.AwaitsRestore }) {
		return restoreNoticeLifetime
	} else if end := n.endTime.Load(); end != nil {
		return max(time.Until(*end), 0)
	}
	return 0
}

func (n *restoreNotice) recordOffer(offer *tableOffer) {
	if end := time.Now().Add(offer.RestoreNoticeLifetime - restoreNoticeCost); offer.RestoreNoticeLifetime > 0 {
		if previous := n.endTime.Load(); previous == nil || previous.Before(end) {
			n.endTime.Store(&end)
		}
	}
}

// hasData is false on a newly formatted node, whose disks are complete and empty.
func (s *Service) hasData() bool {
	for _, d := range s.options.Disks.ListOpenDirectories() {
		if d.IsCopy() || d.GetState().WasComplete {
			return len(s.layout.GetPlacement().Branches) > 0
		}
	}
	return false
}
