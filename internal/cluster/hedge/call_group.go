package hedge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	// maxRefusals is the number of overloaded nodes after which the others are taken to be overloaded too.
	maxRefusals = 2
	// maxRetryRoundTrip is the round trip above which calls fail by timing out, as they would on the next node.
	maxRetryRoundTrip = 500 * time.Millisecond
)

var errNoAnswer = errors.New("no node has answered")

// CallAll makes one Call for each element of candidates, concurrently, and returns their replies or the first
// failure. It needs no goroutine for each, and only the last reply wakes the caller.
func CallAll[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply],
	candidates [][]layout.NodeIndex, getRequest func(callIndex, rank int) *Request,
) ([]*Reply, error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	return runCalls(ctx, policy, method, candidates, getRequest, false)
}

// runCalls is CallAll. With hasFallback, it also fails when the last node is slow.
func runCalls[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply],
	candidates [][]layout.NodeIndex, getRequest func(callIndex, rank int) *Request, hasFallback bool,
) ([]*Reply, error) {
	group := &callGroup[Reply]{
		policy: policy, method: method.ID, hasFallback: hasFallback, wakeUp: make(chan struct{}, 1),
		calls: make([]hedgedCall, len(candidates)), replies: make([]*Reply, len(candidates)), missingCount: len(candidates),
	}
	for index, nodes := range candidates {
		group.calls[index].nodes = nodes
	}
	ticker := time.NewTicker(min(CheckInterval, policy.MinDelay))
	defer ticker.Stop()
	// A request that is answered before the first tick sends no ping.
	for roundTrip := time.Duration(0); ; roundTrip = policy.Transport.GetRoundTrip() {
		sendTime := time.Now()
		for index, nodes := range candidates {
			if rank, isDue := group.takeNextRank(index, sendTime, roundTrip); isDue {
				method.Start(policy.Transport, nodes[rank], getRequest(index, rank), func(reply *Reply, err error) {
					group.recordOutcome(index, nodes[rank], sendTime, reply, err)
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-group.wakeUp:
		}
		if isFinished, err := group.getOutcome(); isFinished {
			return group.replies, nil
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
}

// callGroup is the state of one CallAll.
type callGroup[Reply any] struct {
	policy      *Policy
	method      rpc.MethodID
	hasFallback bool
	// wakeUp holds a token after a failure and after the last reply.
	wakeUp chan struct{}

	mutex        sync.Mutex // guards the fields below
	calls        []hedgedCall
	replies      []*Reply
	missingCount int
	err          error
}

type hedgedCall struct {
	// nodes is cut after the last one asked if the cluster is overloaded.
	nodes                                []layout.NodeIndex
	sentCount, failedCount, refusalCount int
	// hedgeCount counts the nodes that were asked because the previous one was slow or suspect.
	hedgeCount int
	// sendTime is when the last node was asked. newErr is a failure since then, other than a refusal.
	sendTime         time.Time
	firstErr, newErr error
}

// takeNextRank reports whether a call is due at its next node, which then counts as asked at now.
func (g *callGroup[Reply]) takeNextRank(index int, now time.Time, roundTrip time.Duration) (rank int, isDue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	call, transport := &g.calls[index], g.policy.Transport
	if g.replies[index] != nil {
		return 0, false
	}
	if roundTrip > maxRetryRoundTrip && call.newErr != nil && !errors.Is(call.newErr, rpc.ErrUnreachable) && !g.isRetried(call.newErr) {
		call.nodes = call.nodes[:call.sentCount]
	}
	switch rank = call.sentCount; {
	case rank == len(call.nodes):
		if call.failedCount == rank || g.isRetried(call.firstErr) && now.Sub(call.sendTime) > g.policy.GetDelay()<<call.hedgeCount {
			g.failLocked(call)
		} else if g.hasFallback && g.policy.AdmitHedge(call.sendTime, min(call.hedgeCount, 1), roundTrip) {
			g.failLocked(call)
		}
		return 0, false
	case rank == 0:
	case call.newErr != nil:
		transport.CountRepeat(g.method, rpc.CauseFailure)
	case g.isBypassed(call, now, roundTrip):
		transport.CountRepeat(g.method, rpc.CauseSuspect)
		call.hedgeCount++
	case g.policy.AdmitHedge(call.sendTime, call.hedgeCount, roundTrip):
		transport.CountRepeat(g.method, rpc.CauseSlow)
		call.hedgeCount++
	default:
		return 0, false
	}
	call.sentCount, call.sendTime, call.newErr = rank+1, now, nil
	return rank, true
}

// isBypassed reports whether the last node asked is suspect while others are not. A silence that is short compared
// with roundTrip says nothing about the node.
func (g *callGroup[Reply]) isBypassed(call *hedgedCall, now time.Time, roundTrip time.Duration) bool {
	isSuspect := g.policy.Transport.IsSuspect
	return isSuspect(call.nodes[call.sentCount-1]) && now.Sub(call.sendTime) >= ComputeLateTime(roundTrip, 0) &&
		slices.ContainsFunc(call.nodes[call.sentCount:], func(node layout.NodeIndex) bool { return !isSuspect(node) })
}

func (g *callGroup[Reply]) isRetried(err error) bool {
	return err != nil && errors.Is(err, g.policy.RetryError)
}

func (g *callGroup[Reply]) recordOutcome(index int, node layout.NodeIndex, sendTime time.Time, reply *Reply, err error) {
	if err == nil {
		g.policy.RecordReply(sendTime)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	call := &g.calls[index]
	if g.replies[index] != nil {
		return
	}
	if err == nil {
		g.replies[index] = reply
		if g.missingCount--; g.missingCount == 0 {
			g.signal()
		}
		return
	}
	if call.failedCount++; call.firstErr == nil || errors.Is(call.firstErr, rpc.ErrUnreachable) || g.isRetried(err) {
		call.firstErr = err
	}
	// The send queue to a paused node fills up too, which is no sign of load.
	if !errors.Is(err, rpc.ErrOverloaded) || g.policy.Transport.IsSuspect(node) {
		call.newErr = err
	} else {
		g.policy.Transport.CountRepeat(g.method, rpc.CauseRefusal)
		if call.refusalCount++; call.refusalCount == maxRefusals {
			call.nodes = call.nodes[:call.sentCount]
		}
	}
	g.signal()
}

func (g *callGroup[Reply]) failLocked(call *hedgedCall) {
	g.err = cmp.Or(g.err, call.firstErr, errNoAnswer)
	g.signal()
}

func (g *callGroup[Reply]) signal() {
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
