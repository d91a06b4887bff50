package heal

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// ErrRefused marks an operator's command that does not apply to the set's state, or would endanger its data.
var ErrRefused = errors.New("command refused")

// ReportDamage asks a disk's node to verify one payload and to rebuild it if necessary. It does not block,
// and is meant for object.Options.OnDamage.
func (s *Service) ReportDamage(disk layout.DiskID, key record.Key, held record.Record) {
	request := &diskapi.DamageRequest{Disk: disk, Key: key, Record: held}
	diskapi.ReportDamage.Start(s.options.Transport, s.options.Layout.GetNode(disk), request, func(*diskapi.EmptyReply, error) {})
}

// StartScrub starts a scrub of one of this node's disks, after any that is running. GetStatus shows its progress.
func (s *Service) StartScrub(ctx context.Context, id layout.DiskID) error {
	scrubbed, err := s.findSupervisor(id)
	if err != nil {
		return err
	}
	if status := scrubbed.getStatus(); status.Phase == PhaseOffline {
		return fmt.Errorf("%w: %s", ErrRefused, status.Detail)
	}
	return scrubbed.requestScrub(ctx)
}
