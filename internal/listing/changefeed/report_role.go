package changefeed

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/coalesce"
)

// reportRole keeps the report of a gateway, an intermediary or an owner. Each role has its own, so that a node with
// two roles neither waits for itself nor renews a report from one that it has passed on.
type reportRole struct {
	// fetch asks the next level. With isFresh, the reply proves quorums after the call began.
	fetch         func(isFresh bool) (*reportReply, error)
	latest        atomic.Pointer[Report]
	refreshes     coalesce.SingleFlight[string, *Report]
	confirmations coalesce.SerialCoalescer[*reportReply]
}

func (r *reportRole) serveReport(ctx context.Context, request *reportRequest) (*reportReply, error) {
	if request.IsFresh {
		return r.confirmations.Do(ctx, func() (*reportReply, error) { return r.fetch(true) })
	}
	arrivalTime := time.Now()
	current, err := r.getReport(ctx, arrivalTime)
	if err != nil {
		return nil, err
	}
	return &reportReply{Positions: current.positions, Age: max(0, arrivalTime.Sub(current.time))}, nil
}

// startDueRefresh returns the latest report, or nil.
func (r *reportRole) startDueRefresh() *Report {
	current := r.latest.Load()
	if current == nil || !time.Now().Before(current.dueTime) {
		r.refreshes.Start("", r.refreshReport)
	}
	return current
}

// getReport returns a report that had not expired at arrivalTime. The delay of its reply does not count, just as that
// of a walk's does not. So it needs at most two refreshes: one in flight, and one that is sent after arrivalTime.
func (r *reportRole) getReport(ctx context.Context, arrivalTime time.Time) (current *Report, err error) {
	if current = r.latest.Load(); current != nil && arrivalTime.Before(current.GetExpiryTime()) {
		r.startDueRefresh()
		return current, nil
	}
	for err == nil && (current == nil || !arrivalTime.Before(current.GetExpiryTime())) {
		current, err = r.refreshes.Do(ctx, "", r.refreshReport)
	}
	return current, err
}

func (r *reportRole) refreshReport() (*Report, error) {
	// The age counts from before the request, so that no delay of a message extends the report's validity.
	sendTime := time.Now()
	reply, err := r.fetch(false)
	if err != nil {
		r.latest.Store(nil)
		return nil, err
	}
	fetched := &Report{time: sendTime.Add(-reply.Age), dueTime: time.Now().Add(minRefreshInterval)}
	if len(reply.Positions) > 0 && !slices.Contains(reply.Positions, Position{}) {
		fetched.positions = reply.Positions
		fetched.dueTime = time.Now().Add(max(minRefreshInterval, refreshAge-time.Since(fetched.time)))
	}
	r.latest.Store(fetched)
	return fetched, nil
}
