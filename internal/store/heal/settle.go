package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// settleTimeout covers the restart or the retirement of a disk, and is below the 60 s after which clients time out.
const settleTimeout = 25 * time.Second

// SettleSet returns once every commit that a disk of set has accepted is on all disks, or can never win. If a bucket's
// fence was on a quorum before the call, that includes the commits of its generation which a disk accepts later.
//
// Only a retirement voids what an absent disk holds, so such a disk is retired unless it returns within earlyRetirementDelay.
func (s *Service) SettleSet(ctx context.Context, set layout.SetIndex) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for start := time.Now(); ; {
		err := s.syncAllDisks(ctx, set, time.Since(start) >= earlyRetirementDelay)
		switch {
		case err == nil:
			return nil
		case !s.options.Layout.GetPlacement().IsServing(set):
			return fmt.Errorf("%w: set %d was replaced", diskapi.ErrMoving, set)
		case !timing.Sleep(ctx, drainPollInterval):
			return fmt.Errorf("%w: the failed writes of set %d are undecided: %v", quorum.ErrNoQuorum, set, err)
		}
	}
}

// syncAllDisks is one attempt of SettleSet. It acts as a further coordinator, and fails after a retirement.
func (s *Service) syncAllDisks(ctx context.Context, set layout.SetIndex, mayRetire bool) error {
	heartbeats, current, err := s.newSetClient(set).surveyDisks(ctx, s.options.Layout.AllDisks())
	if err != nil {
		return err
	} else if current.members.Count() < s.options.Layout.Quorum() {
		return errors.New("fewer than a quorum of disks vote")
	}
	absent := current.getAbsentDisks()
	if absent != 0 && (!mayRetire || !current.hasHealthyQuorum(heartbeats) ||
		absent != current.selectByQuorum(heartbeats, func(reply *diskapi.HeartbeatReply) layout.DiskMask { return reply.Absent })) {
		return fmt.Errorf("disks %v neither vote nor can be retired", slices.Collect(absent.All()))
	}
	settling := &session{membership: current, coordinator: new(coordinator), service: s}
	if settling.tail, err = openTail(ctx, current, s.metrics, &settling.coordinator.syncHistory); err != nil {
		return err
	}
	if absent != 0 {
		if err := current.retireDisks(ctx, absent, settling.tail); err != nil {
			return err
		}
		s.metrics.retirements.Add(float64(absent.Count()))
		s.options.Logger.Warn("retired absent disks, so that versioning can be enabled", "set", set, "disks", slices.Collect(absent.All()))
		return diskapi.ErrBootChanged
	}
	// The first sync gives every member the fence, and the second what a member has accepted before it.
	for range 2 {
		heads, err := current.inspectMembers(ctx)
		if err == nil {
			err = settling.syncThrough(ctx, heads)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
