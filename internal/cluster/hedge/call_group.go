package hedge

import (
	"context"
	"errors"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// CallAll makes one Call for each element of candidates, concurrently, and returns their replies or the first
// failure. It needs no goroutine for each, and only the last reply wakes the caller.
func CallAll[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply],
	candidates [][]layout.NodeIndex, getRequest func(callIndex, rank int) *Request,
) ([]*Reply, error) {
	group := &callGroup[Reply]{
		policy: policy, wakeUp: make(chan struct{}, 1),
		calls: make([]hedgedCall, len(candidates)), replies: make([]*Reply, len(candidates)), missingCount: len(candidates),
	}
	for index, nodes := range candidates {
		group.calls[index].nodes = nodes
	}
	ticker := time.NewTicker(min(suspicionInterval, policy.MinDelay))
	defer ticker.Stop()
	for {
		for index, nodes := range candidates {
			if rank, isDue := group.takeNextRank(index); isDue {
				sendTime := time.Now()
				method.Start(policy.Transport, nodes[rank], getRequest(index, rank), func(reply *Reply, err error) {
					group.recordOutcome(index, reply, err, time.Since(sendTime))
				})
			}
		}
		if isFinished, err := group.getOutcome(); err != nil {
			return nil, err
		} else if isFinished {
			return group.replies, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		case <-group.wakeUp:
		}
	}
}

// callGroup is the state of one CallAll.
type callGroup[Reply any] struct {
	policy *Policy
	// wakeUp holds a token after a failure and after the last reply.
	wakeUp chan struct{}

	mutex        sync.Mutex // guards the fields below
	calls        []hedgedCall
	replies      []*Reply
	missingCount int
	err          error
}

type hedgedCall struct {
	nodes                  []layout.NodeIndex
	sentCount, failedCount int
	// hedgeCount counts the nodes that were asked because the previous one was slow. Each doubles the delay.
	hedgeCount int
	// hedgeTime is when the next node is asked. It is zero at first and after a failure.
	hedgeTime time.Time
	// retryTime is when the last node that was asked counts as slow.
	retryTime time.Time
	firstErr  error
}

// takeNextRank reports whether a call is due at its next node, which then counts as asked.
func (g *callGroup[Reply]) takeNextRank(index int) (rank int, isDue bool) {
	g.mutex.Lock()
	call := &g.calls[index]
	rank, hedgeTime, isAnswered := call.sentCount, call.hedgeTime, g.replies[index] != nil
	g.mutex.Unlock()
	if isAnswered || time.Now().Before(hedgeTime) && !g.policy.Transport.IsSuspect(call.nodes[rank-1]) {
		return 0, false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if rank == len(call.nodes) {
		if g.err == nil && g.replies[index] == nil && g.isRetried(call.firstErr) && time.Now().After(call.retryTime) {
			g.err = call.firstErr
		}
		return 0, false
	}
	if !hedgeTime.IsZero() {
		call.hedgeCount++
	}
	call.sentCount, call.hedgeTime = rank+1, time.Now().Add(g.policy.GetDelay()<<call.hedgeCount)
	call.retryTime = call.hedgeTime
	return rank, true
}

func (g *callGroup[Reply]) isRetried(err error) bool {
	return err != nil && errors.Is(err, g.policy.RetryError)
}

func (g *callGroup[Reply]) recordOutcome(index int, reply *Reply, err error, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err == nil {
		g.policy.RecordLatency(latency)
	}
	switch call := &g.calls[index]; {
	case g.replies[index] != nil:
		return
	case err == nil:
		g.replies[index] = reply
		if g.missingCount--; g.missingCount > 0 {
			return
		}
	default:
		if call.firstErr == nil || errors.Is(call.firstErr, rpc.ErrUnreachable) || g.isRetried(err) {
			call.firstErr = err
		}
		call.failedCount, call.hedgeTime = call.failedCount+1, time.Time{}
		if call.failedCount == len(call.nodes) && g.err == nil {
			g.err = call.firstErr
		}
	}
	select {
	case g.wakeUp <- struct{}{}:
	default:
	}
}

func (g *callGroup[Reply]) getOutcome() (isFinished bool, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.missingCount == 0, g.err
}
