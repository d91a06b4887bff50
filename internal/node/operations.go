package node

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/store/heal"
)

// CheckReady implements admin.Node. Its error is shown without credentials, so it names no path or key.
func (s *server) CheckReady() error {
	if err := cmp.Or(s.CheckRunning(), s.core.LineageTransport.CheckOpen(), s.core.Tables.CheckCreated()); err != nil {
		return err
	}
	// A caller that has just emptied a directory must not take the old boot's state for the end of healing.
	s.core.Disks.VerifyDirectories()
	var reasons []string
	if !s.core.Tables.IsTableCurrent() {
		reasons = append(reasons, "the node has not read the placement table yet")
		if s.core.Tables.HasLineageConflict() {
			reasons = append(reasons, "its peers belong to another incarnation or placement history")
		}
	}
	for _, status := range s.core.Heal.GetStatus() {
		if status.Phase != heal.PhaseHealthy {
			reasons = append(reasons, fmt.Sprintf("%v is %s", status.Disk, status.Phase))
		}
	}
	if reasons == nil {
		return nil
	}
	return s.core.addOutageCause(fmt.Errorf("%s; \"shardwalk status\" has the details", strings.Join(reasons, ", ")))
}

// CheckRunning implements admin.Node.
func (s *server) CheckRunning() error {
	if s.isStopping.Load() {
		return errors.New("the node is shutting down")
	}
	return nil
}

// GetDiskStatuses implements admin.Node.
func (s *server) GetDiskStatuses() []admin.DiskStatus {
	var statuses []admin.DiskStatus
	for _, healing := range s.core.Heal.GetStatus() {
		directory := s.core.Disks.DescribeDisk(healing.Disk)
		status := describeDisk(&directory, &healing)
		status.RefusesCommits = status.State.IsVoting() && s.core.Tables.RefusesCommits()
		statuses = append(statuses, status)
	}
	return statuses
}

func describeDisk(directory *disk.Status, healing *heal.DiskStatus) admin.DiskStatus {
	status := admin.DiskStatus{
		Set: healing.Disk.Set, Index: healing.Disk.Index, Path: directory.Path, State: admin.DiskState(healing.Phase), Detail: healing.Detail,
		FileSystem: directory.FileSystem, IsFull: directory.IsFull, Capacity: admin.Capacity{TotalBytes: directory.TotalBytes, FreeBytes: directory.AvailableBytes},
		ReadLatencySeconds: directory.ReadLatency.Seconds(), SyncLatencySeconds: directory.SyncLatency.Seconds(),
		RecordCount: directory.LiveRecords, TombstoneCount: directory.Tombstones, ReadErrors: directory.ReadErrors,
		MissingObjects: healing.MissingPayloads, RebuiltObjects: healing.RebuiltPayloads,
		MissingBytes: healing.MissingBytes, RebuildSecondsLeft: healing.RebuildTimeLeft.Seconds(),
		PurgeOverdueSeconds: healing.PurgeDelay.Seconds(), ScrubOverdueSeconds: healing.ScrubDelay.Seconds(),
		UnrecoverableObjects: healing.UnrecoverableCount, UnrecoverableKeys: healing.UnrecoverableKeys, UndecidedObjects: healing.UndecidedCount,
		AwaitsHandoff: healing.AwaitsHandoff, IsCutOff: healing.IsCutOff, RetiredPeers: healing.RetiredPeers, Scrub: healing.Scrub, IsBlank: healing.Phase == heal.PhaseCatchingUp && !healing.WasComplete,
	}
	if directory.Slowdown > 1 {
		status.InjectedSlowdown = directory.Slowdown
	}
	if directory.Err != nil {
		status.Detail = directory.Err.Error()
	}
	return status
}

// DropListingCache implements admin.Node.
func (s *server) DropListingCache() { s.core.Listing.DropCache() }

// SetSlowdown implements admin.FaultInjector.
func (s *server) SetSlowdown(path string, factor float64) error {
	return s.core.Disks.SetSlowdown(path, factor)
}

// SetClockOffset implements admin.FaultInjector.
func (s *server) SetClockOffset(offset time.Duration) { s.clockOffset.Store(int64(offset)) }

// SetPartitioned implements admin.FaultInjector.
func (s *server) SetPartitioned(nodes []layout.NodeIndex) { s.endpoint.SetPartitioned(nodes) }
