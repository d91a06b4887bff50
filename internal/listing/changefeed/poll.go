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

const (
	// pollLimit bounds the changes that one disk returns. A longer backlog is skipped, and the blocks that needed it are walked again.
	pollLimit = 1024
	// pollTimeout ends a round in which more than P disks of a set neither answer nor fail.
	pollTimeout = 2 * time.Second
	// lingerTime is how long a round waits, beyond its quorum, for a quorum of the disks that have been
	// followed since oldestClock, or for the first cursors of all disks.
	lingerTime = 200 * time.Millisecond
)

// diskFeed is the polling state of one disk.
type diskFeed struct {
	// cursor is zero while the disk's changes are not being followed.
	cursor diskapi.Cursor
	boot   uint32
	// coveredClock is the clock from which every change of the disk has been reported.
	coveredClock uint64
	// answeredRound and failedRound are the last rounds in which a call got a voting answer, or did not.
	answeredRound, failedRound uint64
}

type setFeed struct {
	disks       []diskFeed
	latestBoots []uint32
	// gapCount counts the times that a disk of the set started or stopped being followed.
	gapCount uint64
}

// poll returns once a quorum of every set has answered a call that was sent after poll began.
// It returns the number of that round.
func (h *Holder) poll() (uint64, error) {
	h.mutex.Lock()
	if h.log.isOverflowing() {
		h.resetLocked()
	}
	h.round++
	round, startTime := h.round, time.Now()
	h.isPolling, h.hasNewCursors = true, false
	oldestClock := h.oldestClock
	h.oldestClock = 0
	var idleNodes []layout.NodeIndex
	for _, node := range h.group.Nodes {
		if !h.busyNodes[node] {
			h.busyNodes[node], idleNodes = true, append(idleNodes, node)
		}
	}
	h.mutex.Unlock()
	for _, node := range idleNodes {
		h.pollNode(node)
	}
	err := h.waitForRound(round, oldestClock)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isPolling = false
	if err == nil {
		h.reportTime = startTime
		h.startSweepLocked()
		return round, nil
	}
	// The recovery of a lost set may lower its boot numbers. Each round's replies name the superseded boots again.
	for _, set := range h.sets {
		clear(set.latestBoots)
	}
	return round, err
}

func (h *Holder) waitForRound(round, oldestClock uint64) error {
	timer := time.NewTimer(pollTimeout)
	defer timer.Stop()
	for isLingering, hasExpired := false, false; ; {
		h.mutex.Lock()
		pendingCount, err := h.checkRoundLocked(round)
		shouldLinger := pendingCount > 0 &&
			(h.hasNewCursors && h.hasUnfollowedNodeLocked() || h.isFollowedLocked(oldestClock, 0) && !h.isFollowedLocked(oldestClock, round))
		h.mutex.Unlock()
		switch {
		case hasExpired || err == nil && !shouldLinger || err != nil && pendingCount < 0:
			return err
		case err == nil && !isLingering:
			isLingering = true
			timer.Reset(lingerTime)
		}
		select {
		case <-h.progress:
		case <-timer.C:
			hasExpired = true
		case <-h.lifetime.Done():
			return h.lifetime.Err()
		}
	}
}

// hasUnfollowedNodeLocked reports whether a responsive node's first cursors are yet to arrive.
func (h *Holder) hasUnfollowedNodeLocked() bool {
	return slices.ContainsFunc(h.group.Nodes, func(node layout.NodeIndex) bool {
		disk := h.client.Layout.GetDisks(node)[0]
		return h.busyNodes[node] && h.sets[disk.Set].disks[disk.Index].coveredClock == 0 && !h.client.Transport.IsSuspect(node)
	})
}

var errRoundIncomplete = fmt.Errorf("%w: disks did not answer a poll within %v", quorum.ErrNoQuorum, pollTimeout)

// checkRoundLocked returns an error unless every set has a quorum in round. pendingCount is the number of
// disks yet to answer, or -1 if some set can no longer reach a quorum.
func (h *Holder) checkRoundLocked(round uint64) (pendingCount int, err error) {
	cluster := h.client.Layout
	for _, set := range h.group.Sets {
		answeredCount, failedCount := 0, 0
		for _, disk := range h.sets[set].disks {
			if disk.answeredRound >= round {
				answeredCount++
			} else if disk.failedRound >= round {
				failedCount++
			}
		}
		if failedCount > cluster.Parity() {
			return -1, h.client.NewNoQuorumError("report of quorum", set, answeredCount, nil)
		}
		if pendingCount += cluster.SetSize() - answeredCount - failedCount; answeredCount < cluster.Quorum() {
			err = errRoundIncomplete
		}
	}
	return pendingCount, err
}

// pollNode sends one call to a node that the caller has marked busy.
func (h *Holder) pollNode(node layout.NodeIndex) {
	request := &diskapi.ChangesRequest{Limit: pollLimit}
	h.mutex.Lock()
	round, log := h.round, h.log
	for _, disk := range h.client.Layout.GetDisks(node) {
		request.Cursors = append(request.Cursors, diskapi.DiskCursor{Disk: disk, Cursor: h.sets[disk.Set].disks[disk.Index].cursor})
	}
	h.mutex.Unlock()
	diskapi.Changes.Start(h.client.Transport, node, request, func(reply *diskapi.ChangesReply, err error) {
		h.mutex.Lock()
		needsRepeat := log != h.log || round < h.round
		for index, sent := range request.Cursors {
			switch {
			case log != h.log:
			case err != nil || len(reply.Results) != len(request.Cursors):
				h.sets[sent.Disk.Set].disks[sent.Disk.Index].failedRound = round
			case !h.applyResultLocked(sent, &reply.Results[index], round):
				needsRepeat = true
			}
		}
		needsRepeat = needsRepeat && h.isPolling
		h.busyNodes[node] = needsRepeat
		h.mutex.Unlock()
		select {
		case h.progress <- struct{}{}:
		default:
		}
		if needsRepeat {
			h.pollNode(node)
		}
	})
}

// applyResultLocked returns false if the disk must be asked again, from its current position.
func (h *Holder) applyResultLocked(sent diskapi.DiskCursor, result *diskapi.ChangesResult, round uint64) bool {
	set := h.sets[sent.Disk.Set]
	disk := &set.disks[sent.Disk.Index]
	wasFollowed := sent.Cursor != diskapi.Cursor{}
	err := result.Failure.Err()
	if sent.Cursor != disk.cursor || wasFollowed && (errors.Is(err, diskapi.ErrCursorInvalid) || err == nil && (result.HasMore || result.Next.BootID != sent.Cursor.BootID)) {
		h.stopFollowingLocked(sent.Disk)
		return false
	}
	if err == nil && len(result.State.KnownBoots) == len(set.disks) {
		for index, boot := range result.State.KnownBoots {
			if set.latestBoots[index] = max(set.latestBoots[index], boot); set.disks[index].boot < boot {
				h.stopFollowingLocked(layout.DiskID{Set: sent.Disk.Set, Index: layout.DiskIndex(index)})
			}
		}
		if boot := result.State.KnownBoots[sent.Disk.Index]; result.State.IsVoting && boot == set.latestBoots[sent.Disk.Index] {
			if disk.cursor == (diskapi.Cursor{}) {
				h.log.clock++
				set.gapCount++
				disk.boot, disk.coveredClock, h.hasNewCursors = boot, h.log.clock, true
			}
			now := time.Now()
			for index := range result.Changes {
				h.log.addReport(sent.Disk, result.Changes[index].Key, &result.Changes[index].Record, now)
			}
			disk.cursor, disk.answeredRound = result.Next, round
			return true
		}
	}
	h.stopFollowingLocked(sent.Disk)
	disk.failedRound = round
	return true
}

func (h *Holder) stopFollowingLocked(id layout.DiskID) {
	set := h.sets[id.Set]
	if disk := &set.disks[id.Index]; disk.cursor != (diskapi.Cursor{}) {
		*disk = diskFeed{failedRound: disk.answeredRound} // An answer in the current round no longer counts.
		set.gapCount++
		h.log.forgetHolder(id)
	}
}
