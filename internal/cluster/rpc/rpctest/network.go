// Package rpctest is an in-memory implementation of rpc.Transport with fault injection. Every message
// passes through its codec, a call completes exactly once, and a request is executed at most once.
//
// A Network has no permanent goroutine and needs no Close. It works inside a testing/synctest bubble,
// if it is created there, and outside one. By default one goroutine at a time runs all Dispatch and Done
// callbacks, so a callback that blocks, against the contract, stops the whole network.
package rpctest

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// SuspicionDelay is how long a pause or a partition lasts before IsSuspect reports it.
const SuspicionDelay = 300 * time.Millisecond

// Conditions apply to each message between two different nodes, except where noted. The zero value is a perfect network.
type Conditions struct {
	// MinDelay and MaxDelay bound a uniformly distributed delay. Unequal delays reorder messages.
	MinDelay, MaxDelay time.Duration
	// SpikeProbability is the chance of a further delay of up to MaxSpike.
	SpikeProbability float64
	MaxSpike         time.Duration
	// LossProbability is the chance that a message is lost, so that its call times out.
	LossProbability float64
	// ResetProbability is the chance that a call fails with rpc.ErrUnreachable, as after a connection
	// reset. Its request may still be executed, even after the failure.
	ResetProbability float64
	// InlineProbability is the chance that a local call, or one to a node that is down, runs on the
	// caller's goroutine, as in the TCP transport. Done may then run before Start returns.
	InlineProbability float64
}

// Envelope describes a message to a Filter. A reply travels from the callee to the caller.
type Envelope struct {
	From, To layout.NodeIndex
	Method   rpc.MethodID
	IsReply  bool
	// Payload is the encoded message, or nil for an error reply. It must not be modified.
	Payload []byte
	Err     error
}

// Action is a Filter's decision.
type Action int

// The actions.
const (
	Deliver Action = iota
	Drop
	// Hold retains the message until ReleaseHeld.
	Hold
)

// Filter decides the fate of each message on arrival, local ones included. It must not call the Network.
type Filter func(Envelope) Action

type link struct{ from, to layout.NodeIndex }

// Network connects the attached nodes. Its methods are safe for concurrent use.
type Network struct {
	// mutex guards the fields below and the mutable fields of every Endpoint and pendingCall.
	mutex        sync.Mutex
	random       *rand.Rand
	events       eventQueue
	conditions   Conditions
	filter       Filter
	held         []*message
	endpoints    map[layout.NodeIndex]*Endpoint
	blockedSince map[link]time.Time
	messageCount int
	repeatCounts map[rpc.RepeatCause]int
}

// NewNetwork returns a perfect network whose delays and losses, once configured, are drawn from seed.
func NewNetwork(seed uint64) *Network {
	network := &Network{
		random:       rand.New(rand.NewPCG(seed, 0)),
		endpoints:    map[layout.NodeIndex]*Endpoint{},
		blockedSince: map[link]time.Time{},
		repeatCounts: map[rpc.RepeatCause]int{},
	}
	network.events.mutex = &network.mutex
	return network
}

// Attach starts a new incarnation of node that serves calls with dispatcher, which is nil for a node that only calls.
func (n *Network) Attach(node layout.NodeIndex, dispatcher rpc.Dispatcher) *Endpoint {
	endpoint := n.NewEndpoint(node)
	endpoint.Serve(dispatcher)
	return endpoint
}

// NewEndpoint starts a new incarnation of node, after crashing the previous one. It can send calls,
// and is unreachable until Serve.
func (n *Network) NewEndpoint(node layout.NodeIndex) *Endpoint {
	n.Detach(node)
	endpoint := newEndpoint(n, node)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endpoints[node] = endpoint
	return endpoint
}

// Detach crashes node: its handlers' context ends, its Endpoint stops working, and the calls from it
// and to it fail with rpc.ErrUnreachable. Requests that it has already sent may still be executed.
func (n *Network) Detach(node layout.NodeIndex) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if endpoint := n.endpoints[node]; endpoint != nil {
		delete(n.endpoints, node)
		endpoint.crashLocked()
	}
}

// Pause retains every message from and to node, local ones included, and the timeouts of its calls, until Resume.
func (n *Network) Pause(node layout.NodeIndex) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if endpoint := n.endpoints[node]; endpoint != nil && !endpoint.isPaused {
		endpoint.isPaused, endpoint.pausedSince = true, time.Now()
	}
}

// Resume ends a Pause.
func (n *Network) Resume(node layout.NodeIndex) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if endpoint := n.endpoints[node]; endpoint != nil {
		endpoint.resumeLocked()
	}
}

// Block drops the requests and replies that travel from one node to another, in that direction only.
func (n *Network) Block(from, to layout.NodeIndex) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if _, isBlocked := n.blockedSince[link{from, to}]; !isBlocked && from != to {
		n.blockedSince[link{from, to}] = time.Now()
	}
}

// Unblock ends a Block.
func (n *Network) Unblock(from, to layout.NodeIndex) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.blockedSince, link{from, to})
}

// Partition blocks both directions between each node of one side and each node of the other.
func (n *Network) Partition(side, otherSide []layout.NodeIndex) {
	for _, node := range side {
		for _, otherNode := range otherSide {
			n.Block(node, otherNode)
			n.Block(otherNode, node)
		}
	}
}

// Heal ends every Block and Partition.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blockedSince)
}

// SetConditions applies conditions to the messages sent from now on.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// SetFilter replaces the filter. A nil filter delivers everything.
func (n *Network) SetFilter(filter Filter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = filter
}

// ReleaseHeld offers every held message to the current filter again.
func (n *Network) ReleaseHeld() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, held := range n.held {
		n.events.scheduleLocked(0, held.arriveLocked)
	}
	n.held = nil
}

// CountMessages returns the number of requests and replies sent so far.
func (n *Network) CountMessages() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.messageCount
}

// GetRepeatCounts returns the calls of CountRepeat on all endpoints so far.
func (n *Network) GetRepeatCounts() map[rpc.RepeatCause]int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return maps.Clone(n.repeatCounts)
}

// runStep runs a step at once, on the caller's goroutine.
func (n *Network) runStep(run step) {
	n.mutex.Lock()
	callback := run()
	n.mutex.Unlock()
	if callback != nil {
		callback()
	}
}

func (n *Network) drawChanceLocked(probability float64) bool {
	return probability > 0 && n.random.Float64() < probability
}

func (n *Network) drawDelayLocked() time.Duration {
	delay := n.conditions.MinDelay
	if spread := n.conditions.MaxDelay - delay; spread > 0 {
		delay += time.Duration(n.random.Int64N(int64(spread)))
	}
	if n.drawChanceLocked(n.conditions.SpikeProbability) {
		delay += time.Duration(n.random.Int64N(int64(n.conditions.MaxSpike) + 1))
	}
	return delay
}

func (n *Network) isBlockageDetectedLocked(direction link) bool {
	since, isBlocked := n.blockedSince[direction]
	return isBlocked && time.Since(since) >= SuspicionDelay
}
