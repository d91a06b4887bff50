package quorum

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// handoffTimeout is how long an operation waits for the children of a switched set to serve.
	handoffTimeout = 10 * time.Second
	// extendedHandoffTimeout replaces it while the handoffs are only slow. It is below the 60 s after which clients time out.
	extendedHandoffTimeout = 4 * handoffTimeout
	// MaxSwitchTime is how long after a switch a request may still be waiting for it.
	MaxSwitchTime = extendedHandoffTimeout
	// The delay between two attempts is the time waited so far, within these bounds. Attempts compete with the handoff for CPU.
	minHandoffDelay, maxHandoffDelay = 40 * time.Millisecond, 300 * time.Millisecond
)

// WatchHandoff serves a round on set whose replies would suffice with those of the disks that answered diskapi.ErrMoving.
// It calls abort once one of those serves or set is replaced: the pending disks may be paused, and a new attempt would
// not need them (I7). Until then the round must wait for them, because a handoff lasts as long as its source is down.
// getMoving returns zero once the round needs no more replies.
func WatchHandoff(cluster *layout.Layout, transport rpc.Transport, set layout.SetIndex, getMoving func() layout.DiskMask, abort func()) {
	time.AfterFunc(maxHandoffDelay, func() {
		moving := getMoving()
		if moving == 0 {
			return
		} else if !cluster.GetPlacement().IsServing(set) {
			abort()
			return
		}
		cluster.RequestRefresh()
		for index := range moving.All() {
			disk := layout.DiskID{Set: set, Index: index}
			diskapi.Inspect.Start(transport, cluster.GetNode(disk), &diskapi.DiskRequest{Disk: disk}, func(_ *diskapi.Status, err error) {
				if err == nil {
					abort()
				}
			})
		}
		WatchHandoff(cluster, transport, set, getMoving, abort)
	})
}

// MayExtendHandoffWait reports whether an operation that has waited for waitTime is to outlast its ordinary timeout.
// That needs handoffs in placement, each with a quorum of disks whose source and target nodes respond.
func MayExtendHandoffWait(cluster *layout.Layout, transport rpc.Transport, placement *layout.Placement, waitTime time.Duration) bool {
	for _, move := range placement.Handoffs {
		for _, child := range move.Children {
			blockedCount := 0
			for index, target := range child.Disks {
				if transport.IsSuspect(target.Node) || transport.IsSuspect(move.Parent.Disks[index].Node) {
					blockedCount++
				}
			}
			if blockedCount > cluster.Parity() {
				return false
			}
		}
	}
	return len(placement.Handoffs) > 0 && waitTime < extendedHandoffTimeout
}

// computeProbeDeadline returns when an operation that has waited since startTime must next decide whether to go on.
func computeProbeDeadline(startTime time.Time) time.Time {
	decisionTime := time.Since(startTime) - maxHandoffDelay // waitForRetry has slept since its decision.
	return startTime.Add(min(decisionTime.Truncate(handoffTimeout)+handoffTimeout, extendedHandoffTimeout))
}

// moveWaiter paces the attempts of one operation while sets are handed over. The zero value is ready.
type moveWaiter struct{ firstFailure time.Time }

// waitForRetry reports whether an attempt that failed with cause is to be repeated, and waits until that is
// worthwhile. began is the placement with which the attempt began.
func (w *moveWaiter) waitForRetry(ctx context.Context, cluster *layout.Layout, transport rpc.Transport, began *layout.Placement, cause error) bool {
	isOutdated := cluster.GetPlacement() != began && errors.Is(cause, ErrNoQuorum)
	if !isOutdated && !errors.Is(cause, diskapi.ErrMoving) || ctx.Err() != nil {
		return false
	}
	if w.firstFailure.IsZero() {
		w.firstFailure = time.Now()
	}
	elapsed := time.Since(w.firstFailure)
	if elapsed >= handoffTimeout && !MayExtendHandoffWait(cluster, transport, began, elapsed) {
		return false
	}
	cluster.RequestRefresh()
	select {
	case <-began.Superseded():
	case <-time.After(min(max(elapsed, minHandoffDelay), maxHandoffDelay)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// FollowMoves runs attempt with the current placement, and again while it fails because sets are moving: with
// diskapi.ErrMoving, or with ErrNoQuorum under a placement that has been superseded. attempt must be repeatable.
func FollowMoves[Result any](ctx context.Context, cluster *layout.Layout, transport rpc.Transport, attempt func(*layout.Placement) (Result, error)) (Result, error) {
	var waiter moveWaiter
	for {
		placement := cluster.GetPlacement()
		result, err := attempt(placement)
		if err == nil || !waiter.waitForRetry(ctx, cluster, transport, placement, err) {
			return result, err
		}
	}
}

// relocateKey returns the set that serves key in placement, given a set that once did. A key that every set
// stores has no single successor, so its set is returned unchanged.
func (c *Client) relocateKey(placement *layout.Placement, set layout.SetIndex, key record.Key) layout.SetIndex {
	if placement.IsServing(set) {
		return set
	}
	hash, isEverywhere := record.HashKey(c.Layout, key)
	if isEverywhere {
		return set
	}
	return placement.LocateHash(hash)
}

// retryAfterMove returns the next attempt of a write that failed because its set is moving, or else nil. The
// children inherit whatever the parent has committed, so the attempt keeps the counter like any other (I2).
func (w *Write) retryAfterMove(ctx context.Context, cause error) *Write {
	cluster := w.client.Layout
	if _, isEverywhere := record.HashKey(cluster, w.target.Key); isEverywhere || !w.moves.waitForRetry(ctx, cluster, w.client.Transport, w.placement, cause) {
		return nil
	}
	w.client.waitUntilServing(ctx, w.target, computeProbeDeadline(w.moves.firstFailure))
	next := w.Restart()
	if next.failure == nil && w.request.counter != 0 {
		next.failure = cause
	}
	return next
}

// MayExtendHandoffWait is the function of that name for the current placement.
func (c *Client) MayExtendHandoffWait(waitTime time.Duration) bool {
	return MayExtendHandoffWait(c.Layout, c.Transport, c.Layout.GetPlacement(), waitTime)
}
