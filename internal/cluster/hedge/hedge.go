// Package hedge sends a request that any of several nodes can answer, so that no single node is ever
// waited for (I7). A request is repeated when its node is slow compared with the others, and not when all are slow (I19).
package hedge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	// CheckInterval is how often a waiting request is compared with its policy.
	CheckInterval = 40 * time.Millisecond
	// slowFactor times the latency of comparable calls is the latency at which a call is slow.
	slowFactor = 3
	// minResponsiveCount candidates give a role a node and its standby.
	minResponsiveCount = 2
	// nominalRoundTrip is the highest round trip for which Policy.MinDelay suffices. Above it all delays grow in
	// proportion, so a call that contains hedged calls still waits for longer than they do.
	nominalRoundTrip = 25 * time.Millisecond
)

// ComputeSlowThreshold returns the latency at which a call is slow, if comparable calls take reference.
func ComputeSlowThreshold(reference, slack time.Duration) time.Duration {
	return slowFactor*reference + slack
}

// Policy decides when a request of one kind is sent to the next node. It is safe for concurrent use.
type Policy struct {
	Transport rpc.Transport
	// MinDelay is the least wait for a node that is not suspect.
	MinDelay time.Duration
	// RetryError, if set, is the class of errors after which the caller repeats the call. Such an error takes precedence,
	// and ends the call once the other nodes have failed or are slow: one of them may be paused.
	RetryError error
	// TargetsDisks makes rpc.ErrOverloaded a failure like any other. Each of P hung drives refuses once its queue is full.
	TargetsDisks bool
	// meanLatency is an exponential moving average, in nanoseconds.
	meanLatency atomic.Int64
	// answeredSendTime is when the most recent of the answered calls was sent. probeTime is that of the last hedge without such a call.
	answeredSendTime, probeTime atomic.Pointer[time.Time]
	// probeWinner is the last node that answered after two or more others had been slow.
	probeWinner atomic.Pointer[answer]
	// refusalProbeTime is when a call last went on after maxRefusals as a probe. spareCapacityTime is when a call that
	// went on was last answered, or nil if one has been refused since.
	refusalProbeTime, spareCapacityTime atomic.Pointer[time.Time]
}

// answer identifies a successful call.
type answer struct {
	node     layout.NodeIndex
	sendTime time.Time
}

// GetDelay returns the least time for which a request waits for one node.
func (p *Policy) GetDelay() time.Duration {
	return max(p.MinDelay, ComputeSlowThreshold(time.Duration(p.meanLatency.Load()), 0))
}

// RecordLatency notes a successful call. One paused node must not raise the delay for long, so a sample is capped.
func (p *Policy) RecordLatency(latency time.Duration) {
	mean := p.meanLatency.Load()
	p.meanLatency.Store(mean + (min(int64(latency), 4*mean+int64(p.MinDelay))-mean)/8)
}

// RecordReply is RecordLatency for a call that was sent at sendTime, and has overtaken the earlier ones that still wait.
func (p *Policy) RecordReply(sendTime time.Time) {
	p.RecordLatency(time.Since(sendTime))
	if latest := p.answeredSendTime.Load(); latest == nil || sendTime.After(*latest) {
		p.answeredSendTime.Store(new(sendTime))
	}
}

// AdmitHedge reports whether a request whose last call was sent at sendTime is to be repeated now. hedgeCount is the number
// of its earlier hedges, each of which doubles the delay. roundTrip is a result of rpc.Transport.GetRoundTrip.
//
// Pings show slow networks and cores, but not slow disks. So a first hedge also needs a call that was sent no earlier and
// has been answered. Without one, at most one request in each delay is hedged as a probe, whose reply releases the others.
// TCP detects losses in the same way (RACK-TLP).
func (p *Policy) AdmitHedge(sendTime time.Time, hedgeCount int, roundTrip time.Duration) bool {
	now := time.Now()
	delay := max(p.GetDelay(), time.Duration(float64(p.MinDelay)*float64(roundTrip)/float64(nominalRoundTrip)))
	if now.Sub(sendTime) < delay<<hedgeCount || !p.Transport.GetRepeatBudget().IsAvailable() {
		return false
	}
	if answered := p.answeredSendTime.Load(); hedgeCount > 0 || answered != nil && !answered.Before(sendTime) {
		return true
	}
	last := p.probeTime.Load()
	return (last == nil || now.Sub(*last) >= max(delay, now.Sub(sendTime)/2)) && p.probeTime.CompareAndSwap(last, new(now))
}

// admitAfterRefusals reports whether a call that maxRefusals nodes have refused may ask its other nodes. One call in each
// delay does so as a probe, and the others only while such calls are answered. A general overload thus adds almost no calls (I19).
func (p *Policy) admitAfterRefusals(now time.Time) bool {
	delay := p.GetDelay()
	if answerTime := p.spareCapacityTime.Load(); answerTime != nil && now.Sub(*answerTime) < delay {
		return true
	}
	last := p.refusalProbeTime.Load()
	return (last == nil || now.Sub(*last) >= delay) && p.refusalProbeTime.CompareAndSwap(last, new(now))
}

// SelectNodes returns the result of OrderCandidates for the first count of nodes, in the rendezvous order of roleHash.
func SelectNodes(transport rpc.Transport, nodes []layout.NodeIndex, roleHash uint64, count int) []layout.NodeIndex {
	return OrderCandidates(transport, layout.RankNodes(nodes, roleHash, count), func() []layout.NodeIndex { return layout.RankNodes(nodes, roleHash, len(nodes)) })
}

// OrderCandidates is MoveSuspectsLast for the usual candidates of a role. While fewer than minResponsiveCount of them respond, it
// adds the first nodes of listEligible that do. No fixed number of candidates outlasts every failure that the sets survive, because
// the candidates need not share a set (journal/decisions/cluster/failover.md).
func OrderCandidates(transport rpc.Transport, candidates []layout.NodeIndex, listEligible func() []layout.NodeIndex) []layout.NodeIndex {
	candidates = MoveSuspectsLast(transport, candidates)
	responsiveCount := slices.IndexFunc(candidates[:min(len(candidates), minResponsiveCount)], transport.IsSuspect)
	if responsiveCount < 0 {
		return candidates
	}
	for _, node := range listEligible() {
		if responsiveCount < minResponsiveCount && !slices.Contains(candidates, node) && !transport.IsSuspect(node) {
			candidates = slices.Insert(candidates, responsiveCount, node)
			responsiveCount++
		}
	}
	return candidates
}

// MoveSuspectsLast reorders ranked in place, and keeps the order within both parts.
func MoveSuspectsLast(transport rpc.Transport, ranked []layout.NodeIndex) []layout.NodeIndex {
	var suspects []layout.NodeIndex
	ranked = slices.DeleteFunc(ranked, func(node layout.NodeIndex) bool {
		isSuspect := transport.IsSuspect(node)
		if isSuspect {
			suspects = append(suspects, node)
		}
		return isSuspect
	})
	return append(ranked, suspects...)
}

// Call sends request to nodes[0], and to each next node when the last one fails, becomes suspect or is
// slow. Suspect nodes are asked last. It returns the first reply, or if all fail, the first error of a node that was reached.
// A node that refuses with rpc.ErrOverloaded counts as slow. After a second refusal, see Policy.admitAfterRefusals.
func Call[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply], nodes []layout.NodeIndex, request *Request) (*Reply, error) {
	return CallEach(ctx, policy, method, nodes, func(int) *Request { return request })
}

// CallEach is Call with a request that depends on the node's index in nodes.
func CallEach[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply], nodes []layout.NodeIndex, getRequest func(int) *Request) (*Reply, error) {
	replies, err := CallAll(ctx, policy, method, [][]layout.NodeIndex{nodes}, func(_, rank int) *Request { return getRequest(rank) })
	if err != nil {
		return nil, err
	}
	return replies[0], nil
}

// CallBeforeFallback is Call for a caller that does the work itself after any error but rpc.ErrOverloaded. That fallback
// counts as one more node, so the call also fails when the last of nodes is slow or suspect. rpc.ErrOverloaded needs two refusals.
func CallBeforeFallback[Request, Reply any](ctx context.Context, policy *Policy, method rpc.Method[Request, Reply], nodes []layout.NodeIndex, request *Request) (*Reply, error) {
	replies, err := runCalls(ctx, policy, method, [][]layout.NodeIndex{nodes}, func(int, int) *Request { return request }, true)
	if err == nil {
		return replies[0], nil
	}
	if !errors.Is(err, rpc.ErrOverloaded) && ctx.Err() == nil {
		policy.Transport.CountRepeat(method.ID, rpc.CauseFallback)
	}
	return nil, err
}
