package heal

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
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
func (s *Service) StartScrub(id layout.DiskID) error {
	scrubbed, err := s.findSupervisor(id)
	if err != nil {
		return err
	}
	if status := scrubbed.getStatus(); status.Phase == PhaseOffline {
		return fmt.Errorf("%w: %s", ErrRefused, status.Detail)
	}
	scrubbed.updateScrubStatus(func(status *ScrubStatus) {
		status.IsRunning = true
		sendSignal(scrubbed.scrubSignal)
	})
	return nil
}

// ReplaceDisk discards what one of this node's disks holds, and rebuilds it from the set. It refuses unless Q
// other disks are healthy. A failed drive needs no command: an empty directory at its path is rebuilt.
func (s *Service) ReplaceDisk(ctx context.Context, id layout.DiskID) error {
	replaced, err := s.findSupervisor(id)
	if err != nil {
		return err
	}
	if _, err := replaced.inspectDisk(); err != nil {
		return fmt.Errorf("%w: %v; provide an empty directory at the disk's path, and it is rebuilt without a command", ErrRefused, err)
	}
	return replaced.discardIndex(ctx, errors.New("an operator replaced the disk"))
}

func (d *diskSupervisor) discardIndex(ctx context.Context, reason error) error {
	_, err := setCall[diskapi.HeartbeatRequest, diskapi.HeartbeatReply]{
		operation: "count healthy disks", method: diskapi.Heartbeat,
		disks: d.client.layout.AllDisks().Without(d.id.Index), required: d.client.layout.Quorum(),
		build: func(id layout.DiskID) *diskapi.HeartbeatRequest { return &diskapi.HeartbeatRequest{Disk: id} },
		check: func(_ layout.DiskIndex, reply *diskapi.HeartbeatReply) error {
			if !reply.IsHealthy {
				return errors.New("disk is not healed")
			}
			return nil
		},
	}.run(ctx, d.client)
	if err != nil {
		return fmt.Errorf("%w: the set cannot spare %v: %v", ErrRefused, d.id, err)
	}
	return d.service.options.Disks.DiscardIndex(d.id, reason)
}

// RetireDisk lets a set purge tombstones and clean up orphans without an offline disk, which may be on any
// node. If the disk returns, it rejoins as if blank.
func (s *Service) RetireDisk(ctx context.Context, id layout.DiskID) error {
	cluster := s.options.Layout
	if !cluster.GetPlacement().IsServing(id.Set) || int(id.Index) >= cluster.SetSize() {
		return fmt.Errorf("%w: %v does not exist: the cluster has %d sets of %d disks", ErrRefused, id, cluster.GetPlacement().SetCount(), cluster.SetSize())
	}
	client := s.newSetClient(id.Set)
	statuses, err := client.inspectDisks(ctx, cluster.AllDisks(), cluster.Quorum(), nil)
	if err != nil {
		return err
	}
	if statuses.disks.Has(id.Index) {
		return fmt.Errorf("%w: %v is online and would rejoin at once; stop its node or unmount it first", ErrRefused, id)
	}
	current := newMembership(client, statuses)
	if count := current.members.Count(); count < cluster.Quorum() {
		return fmt.Errorf("%w: set %d has %d voting disks, and a retirement needs %d", ErrRefused, id.Set, count, cluster.Quorum())
	}
	if err := current.retireDisks(ctx, newMask(id.Index)); err != nil {
		return err
	}
	s.metrics.retirements.Inc()
	s.options.Logger.Warn("retired a disk on command", "set", id.Set, "disk", id.Index)
	return nil
}
