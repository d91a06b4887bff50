package changefeed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
)

const (
	// maxReportReuse is the age up to which a holder answers a report of quorum from its last round.
	maxReportReuse = 250 * time.Millisecond
	// Beyond maxChanges, or maxReads unstable keys, walking the range again is about as cheap.
	maxChanges = 8192
	maxReads   = 128
	// sweepAge is the age at which an unstable entry is taken for an abandoned write and resolved.
	sweepAge = 2 * time.Second
)

// Holder keeps the feed of the local node's group. It polls only while it is asked.
type Holder struct {
	lifetime context.Context
	client   *quorum.Client
	self     layout.NodeIndex
	group    layout.Group
	standby  *standby
	rounds   coalesce.Gate[uint64]
	reads    coalesce.Flights[readKey, record.Record]
	// progress wakes the round in flight after each reply.
	progress chan struct{}

	mutex sync.Mutex // guards the fields below
	log   *changeLog
	sets  map[layout.SetIndex]*setFeed
	// busyNodes have a call in flight. One call at a time keeps each disk's cursor in order.
	busyNodes                            map[layout.NodeIndex]bool
	round                                uint64
	isPolling, hasNewCursors, isSweeping bool
	// oldestClock is the lowest WalkClock that the requests of the next round ask about, or zero.
	oldestClock uint64
	// reportTime is the start of the last round that found a quorum in every set.
	reportTime, sweepTime time.Time
}

// RegisterHolder makes the local node a possible holder of its group's feed, unless it has no disks.
// Background work ends with lifetime.
func RegisterHolder(lifetime context.Context, mux *rpc.Mux, client *quorum.Client, self layout.NodeIndex) {
	disks := client.Layout.GetDisks(self)
	if len(disks) == 0 {
		return
	}
	holder := &Holder{
		lifetime: lifetime, client: client, self: self, group: client.Layout.GetPlacement().Groups()[client.Layout.GetPlacement().GetGroup(disks[0].Set)],
		progress: make(chan struct{}, 1), busyNodes: map[layout.NodeIndex]bool{},
	}
	holder.resetLocked()
	holder.standby = newStandby(holder)
	syncMethod.Handle(mux, holder.serveSync)
}

func (h *Holder) resetLocked() {
	setSize := h.client.Layout.SetSize()
	h.log, h.sets, h.reportTime = newChangeLog(h.client.Layout.Quorum()), map[layout.SetIndex]*setFeed{}, time.Time{}
	for _, set := range h.group.Sets {
		h.sets[set] = &setFeed{disks: make([]diskFeed, setSize), latestBoots: make([]uint32, setSize)}
	}
}

func (h *Holder) getPositionLocked() Position {
	return Position{Node: h.self, FeedID: h.log.id, Clock: h.log.clock, WalkClock: h.log.clock}
}

func (h *Holder) serveSync(ctx context.Context, request *syncRequest) (*syncReply, error) {
	if request.IsFromHolder {
		return h.sync(ctx, request)
	}
	h.standby.startRefresh()
	reply, err := h.sync(ctx, request)
	if err == nil && request.Bucket == 0 {
		h.standby.addPosition(ctx, &reply.Position)
	}
	return reply, err
}

func (h *Holder) sync(ctx context.Context, request *syncRequest) (*syncReply, error) {
	h.mutex.Lock()
	if request.Since.FeedID != h.log.id {
		request.Since = request.Since.swapFeeds()
	}
	reply := &syncReply{Position: h.getPositionLocked()}
	if request.Bucket != 0 && h.isCoveredLocked(request.Since, 0) && (h.oldestClock == 0 || request.Since.WalkClock < h.oldestClock) {
		h.oldestClock = request.Since.WalkClock
	}
	isRecent := time.Since(h.reportTime) < maxReportReuse
	h.mutex.Unlock()
	// No poll can cover a position of another feed, so its caller does not wait for one.
	if request.Bucket == 0 && isRecent || request.Bucket != 0 && request.Since.FeedID != reply.Position.FeedID {
		return reply, nil
	}
	round, err := h.rounds.Do(ctx, h.poll)
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	reply, reads := h.collectChangesLocked(request, round)
	h.mutex.Unlock()
	if err := h.readUnstable(ctx, reads, round); err != nil {
		return nil, err
	}
	for _, read := range reads {
		reply.Changes[read.changeIndex].Record = read.result
	}
	return reply, nil
}

type readKey struct {
	entry *entry
	round uint64
}

// unstableRead is a quorum read of an unstable entry, with the state in which the read began.
type unstableRead struct {
	log         *changeLog
	entry       *entry
	reportCount uint32
	gapCount    uint64
	changeIndex int
	result      record.Record
}

func (h *Holder) newReadLocked(unstable *entry, changeIndex int) *unstableRead {
	return &unstableRead{log: h.log, entry: unstable, reportCount: unstable.reportCount, gapCount: h.sets[unstable.set].gapCount, changeIndex: changeIndex}
}

func (h *Holder) collectChangesLocked(request *syncRequest, round uint64) (*syncReply, []*unstableRead) {
	reply := &syncReply{Position: h.getPositionLocked(), BucketFence: h.log.fences[request.Bucket]}
	if request.Bucket == 0 || !h.isCoveredLocked(request.Since, round) {
		return reply, nil
	}
	var reads []*unstableRead
	start, end := record.NewKey(record.SpaceObject, request.Bucket, request.Start), record.NewKey(record.SpaceObject, request.Bucket, request.End)
	reply.IsCovered, reply.Position = true, request.Since
	reply.Position.Clock = h.log.clock
	h.log.visitChanges(start, end, request.Since.Clock, func(changed *entry) bool {
		if changed.stableClock == 0 {
			reads = append(reads, h.newReadLocked(changed, len(reply.Changes)))
		}
		reply.Changes = append(reply.Changes, change{changed.key.Name(), changed.record})
		reply.IsCovered = len(reply.Changes) <= maxChanges && len(reads) <= maxReads
		return reply.IsCovered
	})
	if !reply.IsCovered {
		reply.Changes, reads = nil, nil
	}
	return reply, reads
}

// isCoveredLocked reports whether the log has every change from since through round.
// With round zero it reports whether a later round could have.
func (h *Holder) isCoveredLocked(since Position, round uint64) bool {
	return since.FeedID == h.log.id && since.Clock >= h.log.evictedClock && h.isFollowedLocked(since.WalkClock, round)
}

// isFollowedLocked reports whether a quorum of each set has been followed without a gap from walkClock through round.
func (h *Holder) isFollowedLocked(walkClock, round uint64) bool {
	for _, set := range h.sets {
		coveredCount := 0
		for index := range set.disks {
			if disk := &set.disks[index]; disk.answeredRound >= round && disk.coveredClock != 0 && disk.coveredClock <= walkClock {
				coveredCount++
			}
		}
		if coveredCount < h.client.Layout.Quorum() {
			return false
		}
	}
	return true
}

// readUnstable fills in each read's result. The requests that shared round share the reads, which start after it.
func (h *Holder) readUnstable(ctx context.Context, reads []*unstableRead, round uint64) error {
	var tasks errgroup.Group
	// A read may wait for a write-back's sync, so those of one request run together.
	tasks.SetLimit(maxReads)
	for _, read := range reads {
		tasks.Go(func() (err error) {
			read.result, err = h.reads.Do(ctx, readKey{read.entry, round}, func() (record.Record, error) { return h.readEntry(read) })
			return err
		})
	}
	return tasks.Wait()
}

// readEntry reads an unstable entry by quorum. A result that raced with no report also settles the entry.
func (h *Holder) readEntry(read *unstableRead) (record.Record, error) {
	result, err := h.client.Read(h.lifetime, read.entry.set, read.entry.key, diskapi.DetailRecord)
	if err != nil {
		return record.Record{}, fmt.Errorf("resolve %v: %w", read.entry.key, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if read.log == h.log && read.entry.stableClock == 0 && read.entry.reportCount == read.reportCount && h.sets[read.entry.set].gapCount == read.gapCount {
		read.entry.record = result.Record
		h.log.markStable(read.entry)
	}
	return result.Record, nil
}

func (h *Holder) startSweepLocked() {
	if h.isSweeping || time.Since(h.sweepTime) < sweepAge/2 {
		return
	}
	h.sweepTime = time.Now()
	var reads []*unstableRead
	for unstable := range h.log.unstable {
		if h.sweepTime.Sub(unstable.reportTime) > sweepAge {
			reads = append(reads, h.newReadLocked(unstable, 0))
		}
	}
	h.isSweeping = true
	go func() {
		_ = h.readUnstable(h.lifetime, reads, 0) // An entry that stays unstable is read again by the next sweep.
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isSweeping = false
	}()
}
