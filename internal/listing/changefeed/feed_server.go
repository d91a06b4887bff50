package changefeed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

const (
	// maxReuseAge is the age up to which a position or a report of quorum is answered without asking the disks again.
	maxReuseAge = 250 * time.Millisecond
	// standbyWait is how long after asking its standby a feed server delays its positions for the answer.
	standbyWait = 50 * time.Millisecond
	// Beyond maxChanges in one range, or maxReads quorum reads, walking the range again is about as cheap.
	maxChanges = 8192
	maxReads   = 128
	// maxDuplicateChanges applies to a query with IsDuplicate. It gets all changes since the walk, so a busy range stays with its feed server.
	maxDuplicateChanges = 64
	// maxReplyBytes bounds the changes in the replies of all groups to one request, and changeOverhead is the
	// size of a change without its name. Ranges beyond the bound count as not covered.
	maxReplyBytes  = 12 << 20
	changeOverhead = 64
	// pollOverlap is the number of rounds in flight under load (journal/decisions/listing/barrier.md).
	pollOverlap = 2
	// sweepAge is the age at which an unstable entry is taken for an abandoned write and resolved.
	sweepAge = 2 * time.Second
)

// FeedServer keeps the feed of the local node's group. It polls only while it is asked.
type FeedServer struct {
	lifetime  context.Context
	client    *quorum.Client
	self      layout.NodeIndex
	placement *layout.Placement
	group     *layout.Group
	standby   *positionSource
	polls     *coalesce.Batcher[roundWaiter]
	reads     coalesce.SingleFlight[string, *quorum.ReadResult]

	mutex  sync.Mutex // guards the fields below
	log    *changeLog
	sets   map[layout.SetIndex]*setFeed
	nodes  []nodeFeed
	policy suspensionPolicy
	// rounds are in flight, in ascending order. lastRound is the number of the last one that began.
	rounds     []*round
	lastRound  uint64
	isSweeping bool
	// quorumTime is the start of the last round that found a quorum in every set.
	quorumTime, sweepTime time.Time
}

// newFeedServer returns the feed server of self's group in placement. Background work ends with lifetime.
func newFeedServer(lifetime context.Context, client *quorum.Client, self layout.NodeIndex, placement *layout.Placement) *FeedServer {
	feedServer := &FeedServer{lifetime: lifetime, client: client, self: self, placement: placement, group: placement.FindGroup(self)}
	for _, node := range feedServer.group.Nodes {
		feedServer.nodes = append(feedServer.nodes, nodeFeed{index: node})
	}
	feedServer.policy = suspensionPolicy{windowStart: time.Now(), queryTimes: map[record.BucketID]time.Time{}}
	feedServer.resetLocked()
	feedServer.polls = coalesce.NewBatcher(pollOverlap, math.MaxInt, feedServer.runRound)
	feedServer.standby = &positionSource{
		lifetime: lifetime, request: positionRequest{GroupID: feedServer.group.ID, IsFromFeedServer: true}, timeout: standbyWait,
		policy: &hedge.Policy{Transport: client.Transport, MinDelay: pollTimeout / 2}, isWatched: feedServer.servesWatches,
		selectNodes: func() []layout.NodeIndex {
			return slices.DeleteFunc(selectFeedServers(client.Layout, client.Transport, feedServer.group), func(node layout.NodeIndex) bool { return node == self })
		},
	}
	return feedServer
}

func (h *FeedServer) resetLocked() {
	setSize := h.client.Layout.SetSize()
	h.log, h.sets, h.quorumTime = newChangeLog(h.client.Layout.Quorum()), map[layout.SetIndex]*setFeed{}, time.Time{}
	h.log.parity = h.client.Layout.Parity()
	for _, set := range h.group.Sets {
		h.sets[set] = &setFeed{disks: make([]diskFeed, setSize)}
	}
}

func (h *FeedServer) getPositionLocked() Position {
	return Position{Node: h.self, FeedID: h.log.id, Clock: h.log.clock, WalkClock: h.log.clock}
}

// servePosition returns a position from which a walk that begins afterwards can be revalidated.
func (h *FeedServer) servePosition(request *positionRequest) (*Position, error) {
	if !request.IsFromFeedServer {
		h.standby.startRefresh()
	}
	h.mutex.Lock()
	if request.IsWatched {
		h.policy.standbyWatchTime = time.Now()
	}
	isRecent := time.Since(h.quorumTime) < maxReuseAge
	h.mutex.Unlock()
	if !isRecent {
		outcome := make(chan error, 1)
		h.polls.Add(roundWaiter{finish: func(_ uint64, err error) { outcome <- err }})
		if err := <-outcome; err != nil {
			return nil, err
		}
	}
	h.mutex.Lock()
	position := h.getPositionLocked()
	h.mutex.Unlock()
	if !request.IsFromFeedServer {
		position = position.withStandby(h.standby.waitForPosition())
	}
	return &position, nil
}

// serveChanges answers after a round that begins after the request arrived. A round in flight would not do:
// a disk may have answered it before a write that was acknowledged before the request was sent.
func (h *FeedServer) serveChanges(request *changesRequest, respond func(*changesReply, error)) {
	if slices.ContainsFunc(request.Queries, func(query Query) bool { return len(query.Positions) != 1 }) {
		respond(nil, fmt.Errorf("%w: a feed server needs one position for each query", rpc.ErrBadRequest))
		return
	}
	opensWatch := slices.ContainsFunc(request.Queries, func(query Query) bool { return query.opensWatch() })
	walkClock, renewal := h.adoptPositions(request.Queries)
	h.standby.startRefresh()
	if walkClock == 0 {
		// No round can cover any of the positions, so their caller does not wait for one.
		respond(&changesReply{Results: make([]Result, len(request.Queries))}, nil)
		return
	}
	finish := func(round uint64, err error) {
		if err != nil {
			respond(nil, err)
		} else if reply, reads := h.collectChanges(request.Queries, round, renewal); len(reads) == 0 {
			respond(reply, nil)
		} else {
			go func() { respond(reply, h.addReadResults(reads, round)) }()
		}
	}
	if !opensWatch {
		h.polls.Add(roundWaiter{walkClock, finish})
		return
	}
	// A new watch gets a standby, like a new block.
	go func() {
		h.standby.waitForPosition()
		h.polls.Add(roundWaiter{walkClock, finish})
	}()
}

// adoptPositions moves the positions of queries to this feed if it is their standby. It returns the lowest
// WalkClock of those that a round can cover, or zero, and the present position.
func (h *FeedServer) adoptPositions(queries []Query) (walkClock uint64, present Position) {
	standby := h.standby.getPosition()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	followedClock, now := h.getFollowedClockLocked(0), time.Now()
	for _, query := range queries {
		h.policy.queryTimes[query.Bucket] = now
		if query.IsWatch {
			h.policy.watchTime = now
		}
		since := &query.Positions[0]
		if query.opensWatch() {
			walkClock = getEarlierClock(walkClock, math.MaxUint64)
			continue
		}
		// A position without a standby stays, because a zero one would open a watch.
		if since.FeedID != h.log.id && since.StandbyFeedID != 0 {
			*since = since.swapFeeds()
		}
		if h.log.covers(query.getKeyRange(), since, followedClock) {
			walkClock = getEarlierClock(walkClock, since.WalkClock)
		}
	}
	return walkClock, h.getPositionLocked().withStandby(standby)
}

// getEarlierClock returns the lower of two clocks, of which zero means none.
func getEarlierClock(first, second uint64) uint64 {
	return cmp.Or(min(first, second), first, second)
}

// collectChanges returns the reply to queries as of round, which lacks the results of the returned reads.
func (h *FeedServer) collectChanges(queries []Query, round uint64, renewal Position) (reply *changesReply, reads []*unstableRead) {
	reply = &changesReply{Results: make([]Result, len(queries))}
	remainingBytes, standby := maxReplyBytes/len(h.placement.Groups()), h.standby.getPosition()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	followedClock := h.getFollowedClockLocked(round)
	for index := range queries {
		query, result := &queries[index], &reply.Results[index]
		if query.opensWatch() {
			query.Positions[0] = h.getPositionLocked().withStandby(standby)
		}
		if !h.log.covers(query.getKeyRange(), &query.Positions[0], followedClock) {
			continue
		}
		*result = Result{IsCovered: true, Positions: query.Positions, BucketFence: max(h.log.fences[query.Bucket], h.log.fences[record.AllBuckets])}
		if query.IsWatch {
			result.Renewal = []Position{renewal}
			reads = append(reads, h.collectWatchLocked(query, result, &remainingBytes)...)
		} else {
			reads = append(reads, h.collectRangeLocked(query, result, &remainingBytes)...)
		}
	}
	return reply, reads
}

// collectRangeLocked fills in result and subtracts its size from remainingBytes, unless the range has too many changes.
func (h *FeedServer) collectRangeLocked(query *Query, result *Result, remainingBytes *int) (reads []*unstableRead) {
	size, keys, changeLimit, readLimit := 0, query.getKeyRange(), maxChanges, maxReads
	if query.IsDuplicate {
		changeLimit, readLimit = maxDuplicateChanges, 0
	}
	h.log.visitChanges(keys.Start, keys.End, query.Positions[0].Clock, func(changed *entry) bool {
		name := changed.key.Name()
		switch {
		case changed.stableClock != 0:
			result.Changes = append(result.Changes, block.Change{Name: name, Record: changed.record})
		case query.resolvesName(name):
			reads = append(reads, h.newReadLocked(changed, result))
		default:
			result.Unstable = append(result.Unstable, name)
		}
		size += len(name) + changeOverhead
		result.IsCovered = len(result.Changes)+len(result.Unstable) <= changeLimit && len(reads) <= readLimit && size <= *remainingBytes
		return result.IsCovered
	})
	if !result.IsCovered {
		*result = Result{}
		return nil
	}
	result.Positions[0].Clock = h.log.clock
	*remainingBytes -= size
	return reads
}

// getFollowedClockLocked returns the lowest clock from which a quorum of each set has been followed without
// a gap through round, or math.MaxUint64. With round zero it returns what a later round could reach.
func (h *FeedServer) getFollowedClockLocked(round uint64) (followedClock uint64) {
	quorumSize := h.client.Layout.Quorum()
	for _, set := range h.sets {
		clocks := make([]uint64, 0, layout.MaxSetSize)
		for index := range set.disks {
			if disk := &set.disks[index]; disk.answeredRound >= round && disk.coveredClock != 0 {
				clocks = append(clocks, disk.coveredClock)
			}
		}
		if len(clocks) < quorumSize {
			return math.MaxUint64
		}
		slices.Sort(clocks)
		followedClock = max(followedClock, clocks[quorumSize-1])
	}
	return followedClock
}
