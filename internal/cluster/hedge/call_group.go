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
	// maxRefusals is the number of overloaded nodes after which the others are taken to be overloaded too, unless a probe is answered.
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
		ranks := make([]int, len(nodes))
		for rank := range ranks {
			ranks[rank] = rank
		}
		group.calls[index] = hedgedCall{nodes: nodes, remainingRanks: ranks}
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
	nodes []layout.NodeIndex
	// remainingRanks has the indexes in nodes that may still be asked. It is emptied if the cluster is overloaded.
	remainingRanks                       []int
	sentCount, failedCount, refusalCount int
	// hedgeCount counts the nodes that were asked because the previous one was slow or suspect.
	hedgeCount int
	// lastNode was asked at sendTime. isRefused is set by a refusal since then, and newErr by any other failure.
	lastNode         layout.NodeIndex
	sendTime         time.Time
	isRefused        bool
	firstErr, newErr error
	// bypassTime is when the first node was given up as slow or suspect, or zero.
	bypassTime time.Time
	// isAdmittedAfterRefusals is the result of Policy.admitAfterRefusals.
	isAdmittedAfterRefusals bool
}

// takeNextRank reports whether a call is due at its next node, which then counts as asked at now.
func (g *callGroup[Reply]) takeNextRank(index int, now time.Time, roundTrip time.Duration) (rank int, isDue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	call, transport := &g.calls[index], g.policy.Transport
	if g.replies[index] != nil {
		return 0, false
	}
	if roundTrip > maxRetryRoundTrip && errors.Is(call.newErr, rpc.ErrTimeout) {
		call.remainingRanks = nil
	}
	if call.refusalCount >= maxRefusals && !call.isAdmittedAfterRefusals && len(call.remainingRanks) > 0 {
		if call.isAdmittedAfterRefusals = g.policy.admitAfterRefusals(now); !call.isAdmittedAfterRefusals {
			if now.Sub(call.sendTime) < g.policy.GetDelay() {
				return 0, false // The probe of another call may yet be answered.
			}
			call.remainingRanks = nil
		}
	}
	switch {
	case len(call.remainingRanks) == 0:
		if call.failedCount == call.sentCount || g.isRetried(call.firstErr) && now.Sub(call.sendTime) > g.policy.GetDelay()<<call.hedgeCount {
			g.failLocked(call)
		} else if g.hasFallback && (g.isBypassed(call, now, roundTrip) || g.isSlow(call, min(call.hedgeCount, 1), roundTrip)) {
			call.bypassTime = cmp.Or(call.bypassTime, now)
			g.failLocked(call)
		}
		return 0, false
	case call.sentCount == 0:
	case call.newErr != nil:
		transport.CountRepeat(g.method, rpc.CauseFailure)
	case g.isBypassed(call, now, roundTrip):
		transport.CountRepeat(g.method, rpc.CauseSuspect)
		call.hedgeCount++
	case call.isAdmittedAfterRefusals && call.isRefused,
		g.isSlow(call, call.hedgeCount, roundTrip) || g.findWinnerRank(call) >= 0 && g.isSlow(call, 0, roundTrip):
		transport.CountRepeat(g.method, rpc.CauseSlow)
		call.hedgeCount++
	default:
		return 0, false
	}
	if call.hedgeCount > 0 {
		call.bypassTime = cmp.Or(call.bypassTime, now)
	}
	position := g.selectRemainingRank(call)
	rank = call.remainingRanks[position]
	call.remainingRanks = slices.Delete(call.remainingRanks, position, position+1)
	call.sentCount++
	call.lastNode, call.sendTime, call.isRefused, call.newErr = call.nodes[rank], now, false, nil
	return rank, true
}

// selectRemainingRank returns an index in call.remainingRanks.
func (g *callGroup[Reply]) selectRemainingRank(call *hedgedCall) int {
	if call.sentCount == 0 {
		return 0
	}
	if position := g.findWinnerRank(call); position >= 0 {
		return position
	}
	return max(g.findResponsiveRank(call), 0)
}

// findWinnerRank returns the index in call.remainingRanks of the node that has answered a later probe, or -1. A request
// that has waited for that probe does not wait again for the slow nodes that it has passed.
func (g *callGroup[Reply]) findWinnerRank(call *hedgedCall) int {
	winner := g.policy.probeWinner.Load()
	if winner == nil || winner.sendTime.Before(call.sendTime) {
		return -1
	}
	return slices.IndexFunc(call.remainingRanks, func(rank int) bool { return call.nodes[rank] == winner.node })
}

// findResponsiveRank returns the first index in call.remainingRanks whose node is not suspect, or -1.
func (g *callGroup[Reply]) findResponsiveRank(call *hedgedCall) int {
	return slices.IndexFunc(call.remainingRanks, func(rank int) bool { return !g.policy.Transport.IsSuspect(call.nodes[rank]) })
}

// isBypassed reports whether the last node asked is suspect while an alternative is not. A silence that is short compared
// with roundTrip says nothing about the node.
func (g *callGroup[Reply]) isBypassed(call *hedgedCall, now time.Time, roundTrip time.Duration) bool {
	return g.policy.Transport.IsSuspect(call.lastNode) && now.Sub(call.sendTime) >= ComputeSlowThreshold(roundTrip, 0) &&
		g.policy.Transport.GetRepeatBudget().IsAvailable() &&
		(g.findResponsiveRank(call) >= 0 || g.hasFallback && len(call.remainingRanks) == 0)
}

// isSlow needs no probe after a refusal: no timeout would end the wait, and a probe that is refused too releases no other request.
func (g *callGroup[Reply]) isSlow(call *hedgedCall, hedgeCount int, roundTrip time.Duration) bool {
	if call.isRefused {
		return time.Since(call.sendTime) >= g.policy.GetDelay()<<hedgeCount
	}
	return g.policy.AdmitHedge(call.sendTime, hedgeCount, roundTrip)
}

func (g *callGroup[Reply]) isRetried(err error) bool {
	return err != nil && errors.Is(err, g.policy.RetryError)
}

func (g *callGroup[Reply]) recordOutcome(index int, node layout.NodeIndex, sendTime time.Time, reply *Reply, err error) {
	if err == nil {
		defer g.policy.RecordReply(sendTime) // The requests that this releases must find probeWinner.
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	call := &g.calls[index]
	if err == nil && g.wasBypassedNeedlessly(index, sendTime) {
		g.policy.Transport.GetRepeatBudget().ChargeWaste()
		g.policy.Transport.CountRepeat(g.method, rpc.CauseWasted)
	}
	if g.replies[index] != nil {
		return
	}
	if err == nil {
		if call.hedgeCount > 1 {
			g.policy.probeWinner.Store(&answer{node, sendTime})
		}
		if call.isAdmittedAfterRefusals {
			g.policy.spareCapacityTime.Store(new(time.Now()))
		}
		g.replies[index] = reply
		if g.missingCount--; g.missingCount == 0 {
			g.signal()
		}
		return
	}
	call.failedCount++
	isOverloaded := errors.Is(err, rpc.ErrOverloaded)
	// The send queue to a paused node fills up too, which is no sign of load.
	if !isOverloaded || g.policy.TargetsDisks || g.policy.Transport.IsSuspect(node) {
		call.newErr = err
	} else {
		g.policy.Transport.CountRepeat(g.method, rpc.CauseRefusal)
		call.isRefused = true
		if call.refusalCount++; call.refusalCount > maxRefusals {
			g.policy.spareCapacityTime.Store(nil)
		}
	}
	switch {
	case g.hasFallback && isOverloaded:
		if call.refusalCount == maxRefusals {
			call.firstErr = err
		}
	case call.firstErr == nil || errors.Is(call.firstErr, rpc.ErrUnreachable) || g.isRetried(err):
		call.firstErr = err
	}
	g.signal()
}

// wasBypassedNeedlessly judges a successful reply to the call that was sent at sendTime. Its repeat was wasted if it is
// still unanswered, or has not even halved the latency. The outcome of a fallback is unknown, so only the second test applies to it.
func (g *callGroup[Reply]) wasBypassedNeedlessly(index int, sendTime time.Time) bool {
	bypassTime := g.calls[index].bypassTime
	return sendTime.Before(bypassTime) && (g.replies[index] == nil && g.err == nil || time.Since(bypassTime) < bypassTime.Sub(sendTime))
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
