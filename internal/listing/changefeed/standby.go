package changefeed

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
)

// standbyWait is how long a report waits for the standby's first position after a time without listings.
const standbyWait = 50 * time.Millisecond

// standby keeps a second node of the group following its disks while the holder is in use. Without it, the
// loss of the holder would make all listers walk their blocks again at once (journal/feed-standby.md).
type standby struct {
	holder    *Holder
	policy    *hedge.Policy
	refreshes coalesce.Flights[string, struct{}]
	latest    atomic.Pointer[standbyReport]
}

type standbyReport struct {
	time     time.Time
	position Position
}

func newStandby(holder *Holder) *standby {
	created := &standby{holder: holder, policy: &hedge.Policy{Transport: holder.client.Transport, MinDelay: pollTimeout / 2}}
	created.latest.Store(new(standbyReport))
	return created
}

// startRefresh makes the standby poll the disks, unless it just did.
func (s *standby) startRefresh() {
	if time.Since(s.latest.Load().time) > maxReportReuse {
		s.refreshes.Start("", s.refreshPosition)
	}
}

func (s *standby) refreshPosition() (struct{}, error) {
	h := s.holder
	others := slices.DeleteFunc(selectHolders(h.client.Layout, h.client.Transport, h.group),
		func(node layout.NodeIndex) bool { return node == h.self })
	var position Position
	if len(others) > 0 {
		// After a failure, reports name no standby.
		if reply, err := hedge.Call(h.lifetime, s.policy, reportMethod, others, &reportRequest{GroupID: h.group.ID, IsFromHolder: true}); err == nil {
			position = reply.Positions[0]
		}
	}
	s.latest.Store(&standbyReport{time.Now(), position})
	return struct{}{}, nil
}

// addPosition names the standby in the position of a report, which precedes a walk.
func (s *standby) addPosition(ctx context.Context, position *Position) {
	if time.Since(s.latest.Load().time) > maxReportAge {
		ctx, cancel := context.WithTimeout(ctx, standbyWait)
		defer cancel()
		_, _ = s.refreshes.Do(ctx, "", s.refreshPosition) // An old position is safe, and at worst not covered.
	}
	latest := s.latest.Load().position
	position.StandbyNode, position.StandbyFeedID, position.StandbyClock = latest.Node, latest.FeedID, latest.Clock
}
