package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// In a handoff, a copy waits for its source, and a faulted source for the quorum of its children. With more than P
// such sources only a recovery of the child ends that.

// findFaultedCause returns "" unless the disk id answers that it is faulted.
func (s *Service) findFaultedCause(ctx context.Context, id layout.DiskID) string {
	status, err := diskapi.InspectFaulted.Call(ctx, s.transport, s.layout.GetNode(id), &diskapi.DiskRequest{Disk: id})
	if err != nil {
		return ""
	}
	return status.FaultCause
}

// checkFaultedSource returns fetchErr. If its cause is a faulted source, the copy answers as blank, so that a recovery can assess its set.
func (p *copyPass) checkFaultedSource(ctx context.Context, fetchErr error) error {
	if !errors.Is(fetchErr, diskapi.ErrOffline) || p.findFaultedCause(ctx, p.header.Disk) == "" {
		return cmp.Or(fetchErr, p.targetDisk.ExpireProvisionalService())
	}
	p.targetDisk.ServeProvisionally(p.child.ID)
	return fmt.Errorf("its source is faulted; end that fault, or see what \"shardwalk recover --set %d\" would lose: %w", p.child.ID, fetchErr)
}

// findFaultedSources returns the faulted disks from which set is being copied, and their entries in a report.
func (s *Service) findFaultedSources(ctx context.Context, placement *layout.Placement, set layout.SetIndex) (ids []layout.DiskID, reported []heal.FaultedDisk) {
	parent := placement.FindCopiedParent(set)
	if parent == nil {
		return nil, nil
	}
	for index := range s.layout.AllDisks().All() {
		id := layout.DiskID{Set: parent.ID, Index: index}
		if parent.Disks[index].Origin == placement.GetSet(set).Disks[index].Origin || s.transport.IsSuspect(parent.Disks[index].Node) {
			continue
		}
		if cause := s.findFaultedCause(ctx, id); cause != "" {
			ids, reported = append(ids, id), append(reported, heal.FaultedDisk{Index: int(index), Cause: fmt.Sprintf("its source in set %d: %s", parent.ID, cause)})
		}
	}
	return ids, reported
}

// allowDiscards lets the disks ids discard their damaged indexes until ctx ends.
func (s *Service) allowDiscards(ctx context.Context, ids []layout.DiskID) {
	for isRunning := len(ids) > 0; isRunning; isRunning = timing.Sleep(ctx, time.Second) {
		for _, id := range ids {
			diskapi.AllowDiscard.Start(s.transport, s.layout.GetNode(id), &diskapi.DiskRequest{Disk: id}, func(*diskapi.EmptyReply, error) {})
		}
	}
}

// unblockFinishedCopies returns once no disk of set waits to release one of the faulted sourceIDs. Such a copy
// answers only a dry run until that source has discarded its index.
func (s *Service) unblockFinishedCopies(ctx context.Context, set layout.SetIndex, sourceIDs []layout.DiskID, options *RecoverOptions) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	isUnblocked := func(source layout.DiskID) bool {
		id := layout.DiskID{Set: set, Index: source.Index}
		_, err := diskapi.Inspect.Call(ctx, s.transport, s.layout.GetNode(id), &diskapi.DiskRequest{Disk: id})
		return !errors.Is(err, diskapi.ErrMoving)
	}
	blocking := slices.DeleteFunc(slices.Clone(sourceIDs), isUnblocked)
	// An unfinished copy answers after its next attempt.
	if len(blocking) > 0 && timing.Sleep(ctx, time.Second) {
		blocking = slices.DeleteFunc(blocking, isUnblocked)
	}
	switch {
	case len(blocking) == 0 || options.DryRun:
		return nil
	case options.Refusal != nil || ctx.Err() != nil:
		return cmp.Or(options.Refusal, ctx.Err())
	}
	go s.allowDiscards(ctx, slices.Clone(blocking))
	for len(blocking) > 0 && timing.Sleep(ctx, timing.MaxRetryDelay) {
		blocking = slices.DeleteFunc(blocking, isUnblocked)
	}
	return ctx.Err()
}
