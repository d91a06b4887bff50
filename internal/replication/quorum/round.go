package quorum

import (
	"context"
	"errors"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/relay"
)

// round sends one request to the disks of a set and collects the replies until they suffice.
// The waiting goroutine is woken once. Exported fields of Replies are frozen from then on.
type round[Reply any] struct {
	client    *Client
	set       layout.SetIndex
	operation string
	health    *Health
	// send starts the call to one disk. getState returns a reply's State.
	send     func(disk layout.DiskID, done func(*Reply, error))
	getState func(*Reply) *diskapi.State
	// isSufficient, if set, is a condition beyond a quorum of current replies. The round ends without it
	// once the other disks have failed or, unless slack is zero, are late.
	isSufficient func(*Replies[Reply]) bool
	// slack is added to the time after which a disk counts as late.
	slack time.Duration

	startTime time.Time
	finished  chan struct{}

	mutex          sync.Mutex // guards the fields below
	replies        Replies[Reply]
	asked, pending layout.DiskMask
	// lateAfter is zero until Q - P disks have replied. At most P disks are faulty, so that many always do,
	// and their latency is the reference for the others.
	lateAfter          time.Duration
	lateTimer          *time.Timer
	penalized          layout.DiskMask
	isLate, isFinished bool
	cause              error
}

// Replies holds the replies of one round.
type Replies[Reply any] struct {
	// Disks are those whose replies count: none is from a superseded boot.
	Disks  layout.DiskMask
	ByDisk [layout.MaxSetSize]*Reply
	// BucketFence is the highest State.BucketFence of the replies.
	BucketFence    uint64
	highest, floor uint64
	boots          BootTally
}

func (r *Replies[Reply]) add(disk layout.DiskIndex, reply *Reply, state *diskapi.State) {
	r.ByDisk[disk] = reply
	r.boots.Add(disk, state)
	r.Disks, r.BucketFence = r.boots.GetCurrent(), max(r.BucketFence, state.BucketFence)
	r.highest, r.floor = max(r.highest, state.Highest), max(r.floor, state.Floor)
}

// tryRelay sends all N requests through route, which may be nil. It returns nil unless that yields a quorum.
func tryRelay[Request, Reply any](ctx context.Context, client *Client, route *relay.Route, method rpc.Method[Request, Reply],
	build func(layout.DiskID) *Request, getState func(*Reply) *diskapi.State,
) *Replies[Reply] {
	if route == nil {
		return nil
	}
	replies := new(Replies[Reply])
	relay.Send(ctx, route, method, build, func(disk layout.DiskIndex, reply *Reply) { replies.add(disk, reply, getState(reply)) })
	if replies.Disks.Count() < client.Layout.Quorum() {
		return nil
	}
	return replies
}

// run asks the disks in first, and all others as soon as one of them fails or is late.
func (r *round[Reply]) run(ctx context.Context, first layout.DiskMask) (*Replies[Reply], error) {
	r.startTime, r.finished = time.Now(), make(chan struct{})
	r.asked, r.pending = first, first
	r.sendAll(first)
	select {
	case <-r.finished:
	case <-ctx.Done():
		r.mutex.Lock()
		r.finishLocked()
		r.mutex.Unlock()
		return nil, r.client.NewNoQuorumError(r.operation, r.set, r.replies.Disks.Count(), ctx.Err())
	}
	if count := r.replies.Disks.Count(); count < r.client.Layout.Quorum() {
		return nil, r.client.NewNoQuorumError(r.operation, r.set, count, r.cause)
	}
	return &r.replies, nil
}

func (r *round[Reply]) sendAll(disks layout.DiskMask) {
	for index := range disks.All() {
		r.send(layout.DiskID{Set: r.set, Index: index}, func(reply *Reply, err error) { r.receive(index, reply, err) })
	}
}

func (r *round[Reply]) receive(index layout.DiskIndex, reply *Reply, err error) {
	r.mutex.Lock()
	r.pending = r.pending.Without(index)
	if err != nil || r.lateAfter != 0 && time.Since(r.startTime) > r.lateAfter && r.isFinished {
		r.penalizeLocked(layout.DiskMask(0).With(index))
	} else if !r.penalized.Has(index) {
		r.health.RecordTimely(layout.DiskID{Set: r.set, Index: index})
	}
	switch {
	case r.isFinished:
	case err == nil:
		r.replies.add(index, reply, r.getState(reply))
	case r.cause == nil || errors.Is(err, diskapi.ErrFull) || errors.Is(err, diskapi.ErrMoving):
		r.cause = err
	}
	hedges := r.advanceLocked()
	r.mutex.Unlock()
	r.sendAll(hedges)
}

// advanceLocked finishes the round or returns the disks to ask next.
func (r *round[Reply]) advanceLocked() (hedges layout.DiskMask) {
	if r.isFinished {
		return 0
	}
	cluster := r.client.Layout
	replyCount := r.replies.Disks.Count()
	if r.isLate || replyCount+r.pending.Count() < cluster.Quorum() {
		hedges = cluster.AllDisks() &^ r.asked
		r.asked, r.pending = r.asked|hedges, r.pending|hedges
	}
	hasQuorum := replyCount >= cluster.Quorum()
	if r.pending == 0 || replyCount+r.pending.Count() < cluster.Quorum() ||
		hasQuorum && (r.isLate || r.isSufficient == nil || r.isSufficient(&r.replies)) {
		r.finishLocked()
		return hedges
	}
	if r.lateAfter == 0 && replyCount >= cluster.Quorum()-cluster.Parity() && r.slack != 0 {
		elapsed := time.Since(r.startTime)
		r.lateAfter = 3*elapsed + r.slack
		if r.asked != cluster.AllDisks() || r.isSufficient != nil {
			r.lateTimer = time.AfterFunc(r.lateAfter-elapsed, r.markLate)
		}
	}
	return hedges
}

func (r *round[Reply]) markLate() {
	r.mutex.Lock()
	if !r.isFinished {
		r.isLate = true
		r.penalizeLocked(r.pending)
	}
	hedges := r.advanceLocked()
	r.mutex.Unlock()
	r.sendAll(hedges)
}

func (r *round[Reply]) penalizeLocked(disks layout.DiskMask) {
	for index := range (disks &^ r.penalized).All() {
		r.health.RecordLate(layout.DiskID{Set: r.set, Index: index})
	}
	r.penalized |= disks
}

func (r *round[Reply]) finishLocked() {
	if r.isFinished {
		return
	}
	r.isFinished = true
	if r.lateTimer != nil {
		r.lateTimer.Stop()
	}
	close(r.finished)
}
