package changefeed

import (
	"errors"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

const (
	// pollLimit bounds the changes that the disks of one node return together, except that each may return
	// minDiskPollLimit. Without watches, a longer backlog is skipped, and the blocks that needed it are walked again.
	pollLimit        = 8192
	minDiskPollLimit = 1024
	// filteredLimitFactor raises both while a range is suspended, because its changes count toward them.
	filteredLimitFactor = 4
	// pollTimeout ends a round in which more than P disks of a set neither answer nor fail.
	pollTimeout = 2 * time.Second
	// lingerTime is how long a round waits, beyond its quorum, for a quorum of the disks that have been
	// followed since its walkClock, or for the first cursors of all disks.
	lingerTime = 200 * time.Millisecond
	// maxNodeCalls bounds the calls in flight to one node, so that a paused node accumulates no more.
	maxNodeCalls = 3 * pollOverlap
)

// diskFeed is the polling state of one disk.
type diskFeed struct {
	// cursor is zero while the disk's changes are not being followed.
	cursor diskapi.Cursor
	boot   uint32
	// coveredClock is the clock from which every change of the disk has been reported.
	coveredClock uint64
	// changeCount is the number of changes between the first cursor at coveredClock and cursor.
	changeCount int
	// backlogPageCount counts the consecutive replies that ended before the disk's log did.
	backlogPageCount int
	// answeredRound and failedRound are the last rounds in which a call got a voting answer, or did not.
	answeredRound, failedRound uint64
}

type setFeed struct {
	disks       []diskFeed
	latestBoots quorum.KnownBoots
	// gapCount counts the times that a disk of the set started or stopped being followed.
	gapCount uint64
	// movingRound is the last round in which a disk answered diskapi.ErrMoving.
	movingRound uint64
}

// nodeFeed is the polling state of one node.
type nodeFeed struct {
	index     layout.NodeIndex
	callCount int
	// sentRound is the last round for which the node was called, or zero if that call must be repeated.
	sentRound uint64
}

// pollCall asks one node for the changes of all its disks. Its answer counts for every round up to its own,
// because it is sent after those began.
type pollCall struct {
	node    *nodeFeed
	round   uint64
	filter  *changeFilter
	request diskapi.ChangesRequest
	// sentFeeds has the state of each disk when the call was prepared.
	sentFeeds []diskFeed
}

// prepareCallLocked returns the call that the rounds in flight need of node, or nil.
func (h *FeedServer) prepareCallLocked(node *nodeFeed) *pollCall {
	if len(h.rounds) == 0 || node.sentRound == h.lastRound || node.callCount >= maxNodeCalls {
		return nil
	}
	node.sentRound = h.lastRound
	node.callCount++
	disks := h.placement.GetDisks(node.index)
	call := &pollCall{
		node: node, round: h.lastRound, filter: h.log.filter, sentFeeds: make([]diskFeed, len(disks)),
		request: diskapi.ChangesRequest{Limit: max(minDiskPollLimit, pollLimit/len(disks)), Cursors: make([]diskapi.DiskCursor, len(disks)), Omitted: h.log.filter.omitted},
	}
	if len(call.request.Omitted) > 0 {
		call.request.Limit *= filteredLimitFactor
	}
	for index, disk := range disks {
		call.sentFeeds[index] = h.sets[disk.Set].disks[disk.Index]
		call.request.Cursors[index] = diskapi.DiskCursor{Disk: disk, Cursor: call.sentFeeds[index].cursor}
	}
	return call
}

// sendCall does nothing if call is nil.
func (h *FeedServer) sendCall(call *pollCall) {
	if call == nil {
		return
	}
	diskapi.Changes.Start(h.client.Transport, call.node.index, &call.request, func(reply *diskapi.ChangesReply, err error) {
		h.mutex.Lock()
		call.node.callCount--
		if call.filter != h.log.filter || !h.applyReplyLocked(call, reply, err) {
			call.node.sentRound = 0
		}
		h.finishRoundsLocked()
		next := h.prepareCallLocked(call.node)
		h.mutex.Unlock()
		h.sendCall(next)
	})
}

// applyReplyLocked returns false if the node must be asked again.
func (h *FeedServer) applyReplyLocked(call *pollCall, reply *diskapi.ChangesReply, err error) bool {
	isComplete := true
	for index, sent := range call.request.Cursors {
		if err != nil || len(reply.Results) != len(call.request.Cursors) {
			disk := &h.sets[sent.Disk.Set].disks[sent.Disk.Index]
			disk.failedRound = max(disk.failedRound, call.round)
		} else if !h.applyResultLocked(sent.Disk, &call.sentFeeds[index], &reply.Results[index], call.round) {
			isComplete = false
		}
	}
	return isComplete
}

// applyResultLocked returns false if the disk must be asked again, from its current position.
func (h *FeedServer) applyResultLocked(id layout.DiskID, sent *diskFeed, result *diskapi.ChangesResult, round uint64) bool {
	set := h.sets[id.Set]
	disk := &set.disks[id.Index]
	if sent.coveredClock != disk.coveredClock {
		// The disk started or stopped being followed while the call was in flight, so the result does not continue its cursor.
		return false
	}
	h.policy.sampleChanges(result.Changes[min(disk.changeCount-sent.changeCount, len(result.Changes)):])
	err := result.Failure.Err()
	if sent.coveredClock != 0 && (errors.Is(err, diskapi.ErrCursorInvalid) || err == nil && (result.HasMore && !h.readsBacklogLocked(disk) || result.Next.BootID != sent.cursor.BootID)) {
		h.stopFollowingLocked(id)
		return false
	}
	if errors.Is(err, diskapi.ErrMoving) {
		set.movingRound = max(set.movingRound, round)
	}
	if err != nil || !h.mergeBootsLocked(id, &result.State) {
		h.stopFollowingLocked(id)
		disk.failedRound = max(disk.failedRound, round)
		return true
	}
	if disk.coveredClock == 0 {
		h.log.clock++
		set.gapCount++
		disk.boot, disk.coveredClock, disk.cursor = result.State.KnownBoots[id.Index], h.log.clock, result.Next
		for _, pending := range h.rounds {
			pending.hasNewCursors = true
		}
	}
	// Calls overlap and their replies arrive in any order. Each starts at or before the cursor, in the same
	// log, so the changes that other replies have reported since it was sent are exactly its first ones.
	if result.Next.Sequence > disk.cursor.Sequence {
		now := time.Now()
		for index := disk.changeCount - sent.changeCount; index < len(result.Changes); index++ {
			h.log.addReport(id, result.Changes[index].Key, &result.Changes[index].Record, result.ExcludedBound, now)
		}
		disk.cursor, disk.changeCount = result.Next, sent.changeCount+len(result.Changes)
		disk.backlogPageCount++
	}
	if result.HasMore {
		return false
	}
	disk.backlogPageCount = 0
	disk.answeredRound = max(disk.answeredRound, round)
	return true
}

// mergeBootsLocked stops following the disks whose boots state supersedes. It reports whether disk id, which
// sent state, votes in its latest known boot.
func (h *FeedServer) mergeBootsLocked(id layout.DiskID, state *diskapi.State) bool {
	set := h.sets[id.Set]
	if len(state.KnownBoots) != len(set.disks) {
		return false
	}
	set.latestBoots.Merge(state)
	for index, boot := range state.KnownBoots {
		if disk := &set.disks[index]; disk.coveredClock != 0 && disk.boot < boot {
			disk.failedRound = max(disk.failedRound, disk.answeredRound) // Its answers in the rounds in flight no longer count.
			h.stopFollowingLocked(layout.DiskID{Set: id.Set, Index: layout.DiskIndex(index)})
		}
	}
	return state.IsVoting && state.KnownBoots[id.Index] == set.latestBoots[id.Index]
}

func (h *FeedServer) stopFollowingLocked(id layout.DiskID) {
	set := h.sets[id.Set]
	if disk := &set.disks[id.Index]; disk.coveredClock != 0 {
		*disk = diskFeed{failedRound: disk.failedRound}
		set.gapCount++
		h.log.forgetHolder(id)
	}
}
