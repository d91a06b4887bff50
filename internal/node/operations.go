package node

import (
	"fmt"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/layout"
)

// CheckReady implements admin.Node. Its error is shown without credentials, so it names no path or key.
func (s *server) CheckReady() error {
	for _, status := range s.core.Disks.GetStatus() {
		if !status.IsVoting {
			return fmt.Errorf("%v does not vote", status.ID)
		}
	}
	return nil
}

// GetDiskStatuses implements admin.Node.
func (s *server) GetDiskStatuses() (statuses []admin.DiskStatus) {
	for _, status := range s.core.Disks.GetStatus() {
		state := admin.DiskOffline
		if status.IsVoting {
			state = admin.DiskHealthy
		}
		statuses = append(statuses, admin.DiskStatus{Path: status.Path, State: state})
	}
	return statuses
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
