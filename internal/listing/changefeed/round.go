package changefeed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

var errRoundIncomplete = fmt.Errorf("%w: disks did not answer a poll within %v", quorum.ErrNoQuorum, pollTimeout)

// roundWaiter is a request that waits for the next round.
type roundWaiter struct {
	// walkClock is the lowest Position.WalkClock that the request asks about, or zero.
	walkClock uint64
	// finish receives the number and the outcome of the round. It must not block.
	finish func(round uint64, err error)
}

// round is one poll of the group. It succeeds once a quorum of every set has answered a call that was sent
// after it began. FeedServer.mutex guards its fields.
type round struct {
	number uint64
	// walkClock is the lowest of the waiters', or zero.
	walkClock                  uint64
	hasNewCursors, isLingering bool
	timer                      *time.Timer
	// finished is closed when the round leaves FeedServer.rounds, and err is then final.
	finished chan struct{}
	err      error
}

// runRound polls the group for waiters. Rounds overlap.
func (h *FeedServer) runRound(waiters []roundWaiter) {
	current := &round{timer: time.NewTimer(pollTimeout), finished: make(chan struct{}), err: errRoundIncomplete}
	defer current.timer.Stop()
	for _, waiter := range waiters {
		current.walkClock = getEarlierClock(current.walkClock, waiter.walkClock)
	}
	startTime := time.Now()
	for _, call := range h.beginRound(current) {
		h.sendCall(call)
	}
	select {
	case <-current.finished:
	case <-current.timer.C:
	case <-h.lifetime.Done():
	}
	err := h.endRound(current, startTime)
	for _, waiter := range waiters {
		waiter.finish(current.number, err)
	}
}

func (h *FeedServer) beginRound(current *round) []*pollCall {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.log.isOverflowing() {
		h.resetLocked()
	}
	h.lastRound++
	current.number, h.rounds = h.lastRound, append(h.rounds, current)
	calls := make([]*pollCall, len(h.nodes))
	for index := range h.nodes {
		calls[index] = h.prepareCallLocked(&h.nodes[index])
	}
	return calls
}

func (h *FeedServer) endRound(current *round, startTime time.Time) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.rounds = slices.DeleteFunc(h.rounds, func(pending *round) bool { return pending == current })
	// A load that makes the rounds time out is the one that most needs a suspension.
	h.policy.lastRoundTime = time.Since(startTime)
	h.updateSuspensionsLocked(time.Now())
	switch {
	case current.err == nil && startTime.After(h.quorumTime):
		h.quorumTime = startTime
		h.startSweepLocked()
	case current.err != nil && len(h.rounds) == 0:
		// The recovery of a lost set may lower its boot numbers. The replies of each later round name the
		// superseded boots again, which those that a round in flight has already counted would not.
		for _, set := range h.sets {
			clear(set.latestBoots[:])
		}
	}
	// The round has waited for a paused disk in place of one that awaits its handoff, so the caller repeats it.
	if errors.Is(current.err, errRoundIncomplete) && slices.ContainsFunc(h.group.Sets, func(set layout.SetIndex) bool { return h.sets[set].movingRound >= current.number }) {
		return fmt.Errorf("%w: %w", diskapi.ErrMoving, current.err)
	}
	return current.err
}

// finishRoundsLocked ends the rounds that have a quorum, or can no longer reach one.
func (h *FeedServer) finishRoundsLocked() {
	// A lost quorum also ends the later rounds, so that endRound finds none in flight. A round that still lacks
	// its quorum spares the check of the later ones, whose answers would count for it.
	var failure error
	isIncomplete := false
	h.rounds = slices.DeleteFunc(h.rounds, func(pending *round) bool {
		if isIncomplete {
			return false
		}
		pendingCount := -1
		if pending.err = failure; failure == nil {
			pendingCount, pending.err = h.checkRoundLocked(pending.number)
		}
		switch {
		case pendingCount < 0:
			failure = pending.err
		case pending.err != nil:
			isIncomplete = true
			return false
		case pendingCount > 0 && h.shouldLingerLocked(pending):
			if !pending.isLingering {
				pending.isLingering = true
				pending.timer.Reset(lingerTime)
			}
			return false
		}
		close(pending.finished)
		return true
	})
}

// shouldLingerLocked reports whether more answers than the quorum that a round has would spare blocks a walk.
func (h *FeedServer) shouldLingerLocked(pending *round) bool {
	return pending.hasNewCursors && h.hasUnfollowedNodeLocked() ||
		pending.walkClock < h.getFollowedClockLocked(pending.number) && pending.walkClock >= h.getFollowedClockLocked(0)
}

// hasUnfollowedNodeLocked reports whether a responsive node's first cursors are yet to arrive.
func (h *FeedServer) hasUnfollowedNodeLocked() bool {
	return slices.ContainsFunc(h.nodes, func(node nodeFeed) bool {
		disk := h.placement.GetDisks(node.index)[0]
		return node.callCount > 0 && h.sets[disk.Set].disks[disk.Index].coveredClock == 0 && !h.client.Transport.IsSuspect(node.index)
	})
}

// checkRoundLocked returns an error unless every set has a quorum in round. pendingCount is the number of
// disks yet to answer, or -1 if some set can no longer reach a quorum.
func (h *FeedServer) checkRoundLocked(round uint64) (pendingCount int, err error) {
	cluster := h.client.Layout
	for _, set := range h.group.Sets {
		answeredCount, failedCount, disks := 0, 0, h.sets[set].disks
		for index := range disks {
			if disks[index].answeredRound >= round {
				answeredCount++
			} else if disks[index].failedRound >= round {
				failedCount++
			}
		}
		if failedCount > cluster.Parity() {
			var cause error
			if h.sets[set].movingRound >= round {
				cause = diskapi.ErrMoving
			}
			return -1, h.client.NewNoQuorumError("poll of the change logs", set, answeredCount, cause)
		}
		if pendingCount += cluster.SetSize() - answeredCount - failedCount; answeredCount < cluster.Quorum() {
			err = errRoundIncomplete
		}
	}
	return pendingCount, err
}
