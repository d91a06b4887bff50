package quorum

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// handoffProbe lets one request of a node poll a switched set for all. If each polled by itself, the load would
// grow for as long as the handoff lasts, and on busy nodes would keep it from finishing.
type handoffProbe struct {
	// slot holds a token while a request polls.
	slot          chan struct{}
	finishedCount atomic.Uint64
}

// waitUntilServing returns once the set of target's key has stopped answering diskapi.ErrMoving, or at deadline.
func (c *Client) waitUntilServing(ctx context.Context, target Target, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	placement := c.Layout.GetPlacement()
	if target.Set = c.relocateKey(placement, target.Set, target.Key); !placement.IsInHandoff(target.Set) {
		return
	}
	stored, _ := c.handoffProbes.LoadOrStore(target.Set, &handoffProbe{slot: make(chan struct{}, 1)})
	probe, _ := stored.(*handoffProbe)
	finishedCount := probe.finishedCount.Load()
	select {
	case probe.slot <- struct{}{}:
		defer func() { <-probe.slot }()
	case <-ctx.Done():
		return
	}
	for start := time.Now(); probe.finishedCount.Load() == finishedCount && ctx.Err() == nil; {
		_, err := c.reserve(ctx, nil, 0, target, diskapi.Proposal{})
		if errors.Is(err, diskapi.ErrMoving) && c.Layout.GetPlacement().IsInHandoff(target.Set) {
			waitBeforePoll(ctx, start.Add(-2*minHandoffDelay))
		} else if ctx.Err() == nil {
			probe.finishedCount.Add(1)
		}
	}
}
