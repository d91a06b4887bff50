package rpctest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// Endpoint is one incarnation of a node. It implements rpc.Transport.
type Endpoint struct {
	rpc.RoundTripMeter
	network *Network
	node    layout.NodeIndex
	ctx     context.Context
	cancel  context.CancelFunc

	repeatBudget rpc.RepeatBudget

	dispatcher  rpc.Dispatcher
	isCrashed   bool
	isPaused    bool
	pausedSince time.Time
	// deferred holds the steps that became due during a pause.
	deferred []step
	// calls holds the incomplete calls from and to this endpoint.
	calls map[*pendingCall]struct{}
}

func newEndpoint(network *Network, node layout.NodeIndex) *Endpoint {
	ctx, cancel := context.WithCancel(context.Background())
	e := &Endpoint{network: network, node: node, ctx: ctx, cancel: cancel, calls: map[*pendingCall]struct{}{}}
	e.Transport, e.ConnectedPeers, e.AllPeers = e, e.yieldConnectedPeers, e.yieldConnectedPeers
	return e
}

// yieldConnectedPeers yields the other nodes that are up, starting after this one.
func (e *Endpoint) yieldConnectedPeers(yield func(layout.NodeIndex) bool) {
	e.network.mutex.Lock()
	nodes := slices.Sorted(maps.Keys(e.network.endpoints))
	e.network.mutex.Unlock()
	position, _ := slices.BinarySearch(nodes, e.node)
	for _, node := range slices.Concat(nodes[position:], nodes[:position]) {
		if node != e.node && !yield(node) {
			return
		}
	}
}

// CountRepeat implements rpc.Transport.
func (e *Endpoint) CountRepeat(_ rpc.MethodID, cause rpc.RepeatCause) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.network.repeatCounts[cause]++
}

// GetRepeatBudget implements rpc.Transport.
func (e *Endpoint) GetRepeatBudget() *rpc.RepeatBudget { return &e.repeatBudget }

// Serve makes the endpoint reachable.
func (e *Endpoint) Serve(dispatcher rpc.Dispatcher) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.dispatcher = dispatcher
}

// Start implements rpc.Transport.
func (e *Endpoint) Start(call rpc.Call) {
	payload, err := call.Request.MarshalMsg(nil)
	if err != nil {
		call.Done(fmt.Errorf("%w: encode request: method=%d: %v", rpc.ErrBadRequest, call.Method, err))
		return
	}
	call.Request = nil
	e.network.runStep(func() func() { return e.startLocked(call, payload) })
}

func (e *Endpoint) startLocked(call rpc.Call, payload []byte) (callback func()) {
	network := e.network
	isInline := network.drawChanceLocked(network.conditions.InlineProbability)
	pending := &pendingCall{Call: call, sequence: network.events.nextSequence, caller: e, callee: network.endpoints[call.Node]}
	if e.isCrashed || pending.callee == nil || pending.callee.dispatcher == nil {
		pending.callee = e
		if isInline {
			return pending.newFailure(rpc.ErrUnreachable)()
		}
		pending.failLaterLocked(network.drawDelayLocked(), rpc.ErrUnreachable)
		return nil
	}
	e.calls[pending], pending.callee.calls[pending] = struct{}{}, struct{}{}
	pending.timeoutEvent = pending.failLaterLocked(rpc.ResolveTimeout(call.Timeout), rpc.ErrTimeout)
	if pending.callee != e && network.drawChanceLocked(network.conditions.ResetProbability) {
		pending.failLaterLocked(network.drawDelayLocked(), rpc.ErrUnreachable)
	}
	pending.isInline = isInline && pending.callee == e
	return (&message{call: pending, sender: e, receiver: pending.callee, payload: payload}).sendLocked()
}

// IsSuspect implements rpc.Transport. It reports a node that is down at once, and one that is paused
// or blocked in either direction after SuspicionDelay.
func (e *Endpoint) IsSuspect(node layout.NodeIndex) bool {
	if node == e.node {
		return false
	}
	network := e.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	peer := network.endpoints[node]
	return peer == nil || peer.dispatcher == nil ||
		peer.isPaused && time.Since(peer.pausedSince) >= SuspicionDelay ||
		network.isBlockageDetectedLocked(link{e.node, node}) || network.isBlockageDetectedLocked(link{node, e.node})
}

func (e *Endpoint) crashLocked() {
	e.isCrashed = true
	e.cancel()
	e.resumeLocked()
	// Map order would make the schedule depend on more than the seed.
	compareSequences := func(a, b *pendingCall) int { return cmp.Compare(a.sequence, b.sequence) }
	for _, pending := range slices.SortedFunc(maps.Keys(e.calls), compareSequences) {
		pending.failLaterLocked(e.network.drawDelayLocked(), rpc.ErrUnreachable)
	}
}

func (e *Endpoint) resumeLocked() {
	e.isPaused = false
	for _, deferred := range e.deferred {
		e.network.events.scheduleLocked(0, deferred)
	}
	e.deferred = nil
}

// deferIfPausedLocked reports whether it has postponed run to the end of a pause.
func (e *Endpoint) deferIfPausedLocked(run step) bool {
	if e.isPaused {
		e.deferred = append(e.deferred, run)
	}
	return e.isPaused
}

type pendingCall struct {
	rpc.Call
	sequence             uint64
	caller, callee       *Endpoint
	timeoutEvent         *event
	isInline, isComplete bool
}

// completeLocked reports whether the call was incomplete, in which case the caller must run Done.
func (c *pendingCall) completeLocked() bool {
	if c.isComplete {
		return false
	}
	c.isComplete = true
	c.caller.network.events.cancelLocked(c.timeoutEvent)
	delete(c.caller.calls, c)
	delete(c.callee.calls, c)
	return true
}

func (c *pendingCall) failLaterLocked(delay time.Duration, class error) *event {
	return c.caller.network.events.scheduleLocked(delay, c.newFailure(class))
}

func (c *pendingCall) newFailure(class error) step {
	var fail step
	fail = func() func() {
		if c.caller.deferIfPausedLocked(fail) || !c.completeLocked() {
			return nil
		}
		return func() { c.Done(fmt.Errorf("%w: node=%d method=%d", class, c.Node, c.Method)) }
	}
	return fail
}
