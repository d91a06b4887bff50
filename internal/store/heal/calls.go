package heal

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

const (
	// stragglerSlack is how much longer than twice the time of the required replies a call waits for the others.
	stragglerSlack = 250 * time.Millisecond
	// suspicionCheckInterval is how often a waiting call asks the transport about the nodes that it waits for.
	suspicionCheckInterval = 50 * time.Millisecond
)

// setClient calls the disks of one set.
type setClient struct {
	layout    *layout.Layout
	transport rpc.Transport
	set       layout.SetIndex
}

func (c setClient) getDiskID(index layout.DiskIndex) layout.DiskID {
	return layout.DiskID{Set: c.set, Index: index}
}

func (c setClient) getNode(index layout.DiskIndex) layout.NodeIndex {
	return c.layout.GetNode(c.getDiskID(index))
}

// selectSuspects returns those of disks whose node seems down, paused or unreachable.
func (c setClient) selectSuspects(disks layout.DiskMask) (suspects layout.DiskMask) {
	for index := range disks.All() {
		if c.transport.IsSuspect(c.getNode(index)) {
			suspects = suspects.With(index)
		}
	}
	return suspects
}

// replies holds the accepted replies of one call to several disks.
type replies[Reply any] struct {
	disks  layout.DiskMask
	byDisk [layout.MaxSetSize]*Reply
}

// selectDisks returns the disks whose reply matches.
func (r *replies[Reply]) selectDisks(isMatch func(*Reply) bool) (selected layout.DiskMask) {
	for index := range r.disks.All() {
		if isMatch(r.byDisk[index]) {
			selected = selected.With(index)
		}
	}
	return selected
}

// setCall is one call to several disks of a set.
type setCall[Request, Reply any] struct {
	operation string
	method    rpc.Method[Request, Reply]
	disks     layout.DiskMask
	// required is the number of accepted replies without which the call fails.
	required int
	// essential are disks that are waited for even when the other replies suffice.
	essential layout.DiskMask
	// skipsStragglers ends the call as soon as the required replies have arrived.
	skipsStragglers bool
	build           func(layout.DiskID) *Request
	// check, if set, rejects a reply. It runs on the caller's goroutine.
	check func(layout.DiskIndex, *Reply) error
}

// run returns once every disk has answered, or once the required ones have and the others are suspect or late.
func (call setCall[Request, Reply]) run(ctx context.Context, client setClient) (*replies[Reply], error) {
	type result struct {
		index layout.DiskIndex
		reply *Reply
		err   error
	}
	results, startTime := make(chan result, call.disks.Count()), time.Now()
	for index := range call.disks.All() {
		call.method.Start(client.transport, client.getNode(index), call.build(client.getDiskID(index)), func(reply *Reply, err error) {
			results <- result{index, reply, err}
		})
	}
	ticker := time.NewTicker(suspicionCheckInterval)
	defer ticker.Stop()
	accepted, pending := &replies[Reply]{}, call.disks
	var cause error = rpc.ErrUnreachable
	var lateAfter time.Duration
	for pending != 0 && (!call.skipsStragglers || accepted.disks.Count() < call.required) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case received := <-results:
			pending = pending.Without(received.index)
			if received.err == nil && call.check != nil {
				received.err = call.check(received.index, received.reply)
			}
			if received.err != nil {
				cause = fmt.Errorf("disk %d: %w", received.index, received.err)
				continue
			}
			accepted.disks, accepted.byDisk[received.index] = accepted.disks.With(received.index), received.reply
			if lateAfter == 0 && accepted.disks.Count() >= call.required {
				lateAfter = 2*time.Since(startTime) + stragglerSlack
			}
		case <-ticker.C:
			// A suspect disk is given up only if that costs nothing: suspicion is a hint, and may be wrong under load.
			isLate := lateAfter != 0 && time.Since(startTime) > lateAfter
			if accepted.disks.Count() >= call.required && pending&call.essential == 0 && (isLate || client.selectSuspects(pending) == pending) {
				pending = 0
			}
		}
	}
	if accepted.disks.Count() < call.required || call.essential&^accepted.disks != 0 {
		return nil, fmt.Errorf("%w: %s in set %d: replyCount=%d, required=%d: %w",
			quorum.ErrNoQuorum, call.operation, client.set, accepted.disks.Count(), call.required, cause)
	}
	return accepted, nil
}

// inspectDisks returns the Status of at least required of disks.
func (c setClient) inspectDisks(ctx context.Context, disks layout.DiskMask, required int, check func(layout.DiskIndex, *diskapi.Status) error) (*replies[diskapi.Status], error) {
	return setCall[diskapi.DiskRequest, diskapi.Status]{
		operation: "inspect", method: diskapi.Inspect, disks: disks, required: required, check: check,
		build: func(id layout.DiskID) *diskapi.DiskRequest { return &diskapi.DiskRequest{Disk: id} },
	}.run(ctx, c)
}

// confirmStarts fails unless each of disks is still in the start that statuses show.
func (c setClient) confirmStarts(ctx context.Context, statuses *replies[diskapi.Status], disks layout.DiskMask) error {
	_, err := c.inspectDisks(ctx, disks, disks.Count(), func(index layout.DiskIndex, status *diskapi.Status) error {
		if status.Head.BootID != statuses.byDisk[index].Head.BootID {
			return diskapi.ErrBootChanged
		}
		return nil
	})
	return err
}

// mergeKnownBoots returns, for each disk index, the highest boot that any of the statuses knows.
func (c setClient) mergeKnownBoots(statuses *replies[diskapi.Status]) []uint32 {
	boots := make([]uint32, c.layout.SetSize())
	for index := range statuses.disks.All() {
		for position, boot := range statuses.byDisk[index].State.KnownBoots {
			boots[position] = max(boots[position], boot)
		}
	}
	return boots
}

// sleepFor waits for duration and reports whether ctx is still active.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func newMask(index layout.DiskIndex) layout.DiskMask { return layout.DiskMask(0).With(index) }
