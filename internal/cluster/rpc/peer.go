package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
)

const (
	// redialDelay is the pause after a failed dial, during which calls fail at once, and the interval of the pings to a suspect peer.
	redialDelay = 50 * time.Millisecond
	// Nothing pings a peer that nobody asks about, so suspicion expires. A refused
	// connection is cheap to discover again; silence costs the caller a delay.
	disconnectSuspicionLifetime = time.Second
	silenceSuspicionLifetime    = 30 * time.Second
)

// peer is the state of one remote node. Times are readings of Endpoint.getUptime.
type peer struct {
	endpoint *Endpoint
	node     layout.NodeIndex
	// address is nil for a node that has connected to this one before it joined the cluster.
	address atomic.Pointer[string]
	// formerAddress is nil or empty unless SetFormerAddress has set one.
	formerAddress atomic.Pointer[string]
	// verifiedProcess is nil or the last caller that checkCaller has accepted under address.
	verifiedProcess atomic.Pointer[peerIdentity]

	// routes holds each lane's connection for new calls, or nil. It is set under mutex.
	routes [len(laneProtocols)]atomic.Pointer[connection]
	// suspectUntil is 0 if the peer has sent data since its last failure.
	suspectUntil  atomic.Int64
	nextPingTime  atomic.Int64
	isPartitioned atomic.Bool

	// mutex guards the fields below.
	mutex        sync.Mutex
	nextDialTime time.Duration
	lastErr      error
}

// getConnection returns the lane's connection, which may still be opening.
func (p *peer) getConnection(lane Lane, now time.Duration) (*connection, error) {
	if route := p.routes[lane].Load(); route != nil && !route.retireIfClosedByPeer(now) {
		return route, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if route := p.routes[lane].Load(); route != nil {
		return route, nil
	}
	if now < p.nextDialTime && p.suspectUntil.Load() != 0 {
		return nil, p.lastErr
	}
	route := newConnection(p, lane, p.endpoint.node)
	if !route.start(route.dial) {
		return nil, newUnreachableError(p.node, errEndpointClosed)
	}
	p.routes[lane].Store(route)
	return route, nil
}

// adoptConnection sends new calls over a connection that the peer has opened. If both nodes dialled
// at once, both keep the connection of the lower index, and the other one becomes idle.
func (p *peer) adoptConnection(accepted *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.routes[accepted.lane].Load()
	if accepted.ctx.Err() == nil && (current == nil || accepted.dialer <= current.dialer) {
		p.routes[accepted.lane].Store(accepted)
	}
}

// removeConnection records the failure of a connection whose context has ended. The loss of one that has
// worked says little, since the peer may have closed it while this process was paused. The next call dials at once.
func (p *peer) removeConnection(failed *connection, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.routes[failed.lane].CompareAndSwap(failed, nil) && !failed.hasReceivedFrame.Load() && p.endpoint.ctx.Err() == nil {
		now := p.endpoint.getUptime()
		p.nextDialTime, p.lastErr = now+redialDelay, err
		p.markSuspect(now+disconnectSuspicionLifetime, err)
	}
}

func (p *peer) markSuspect(until time.Duration, cause error) {
	previous := p.suspectUntil.Load()
	if int64(until) > previous && p.suspectUntil.CompareAndSwap(previous, int64(until)) && previous == 0 {
		p.endpoint.metrics.suspicions.Inc()
		p.endpoint.logger.Info("peer is suspect", "peer", p.node, "address", p.getAddress(), "error", cause)
	}
}

func (p *peer) clearSuspicion() {
	if p.suspectUntil.Load() != 0 && p.suspectUntil.Swap(0) != 0 {
		p.endpoint.logger.Info("peer responds again", "peer", p.node, "address", p.getAddress())
	}
}

// checkSuspicion reports whether the peer is suspect, and sends a ping if one is due.
func (p *peer) checkSuspicion() bool {
	until := time.Duration(p.suspectUntil.Load())
	if until == 0 {
		return false
	}
	now := p.endpoint.getUptime()
	if due := p.nextPingTime.Load(); int64(now) >= due && p.nextPingTime.CompareAndSwap(due, int64(now+redialDelay)) {
		go p.pingSuspect()
	}
	return now < until
}

func (p *peer) pingSuspect() {
	if route, err := p.getConnection(LaneControl, p.endpoint.getUptime()); err == nil && !route.isPongExpected.Load() {
		route.sendPing()
	}
}
