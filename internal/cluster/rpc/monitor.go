package rpc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Silence is measured in checks, not in elapsed time: if this process is paused or short of CPU, checks
// are late too, and its peers are not blamed.
const (
	// checkInterval is also the resolution of timeouts.
	checkInterval = 25 * time.Millisecond
	// A connection that awaits a reply and receives nothing is pinged after 75 ms, makes its peer
	// suspect after 300 ms, and is closed after 5 s.
	pingCheckCount    = 3
	suspectCheckCount = 12
	closeCheckCount   = 200
	// While other peers answer slowly too, excusedRoundTrips of theirs, up to maxExcusedSilence, do not count towards suspicion.
	excusedRoundTrips = 4
	maxExcusedSilence = 4 * time.Second
)

var errSilent = fmt.Errorf("no answer to pings for at least %s", suspectCheckCount*checkInterval)

// monitor expires calls and detects silent peers. It runs only while a connection awaits something.
type monitor struct {
	endpoint    *Endpoint
	isScheduled atomic.Bool
	// mutex serializes checks.
	mutex sync.Mutex
}

// scheduleCheck must follow the creation of anything that a check observes.
func (m *monitor) scheduleCheck() {
	if !m.isScheduled.Load() && m.isScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(checkInterval, m.checkEndpoint)
	}
}

func (m *monitor) checkEndpoint() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isScheduled.Store(false)
	e := m.endpoint
	now := e.getUptime()
	isWaiting := e.localCalls.expireCalls(now)
	for _, open := range e.listConnections() {
		open.closeIfDrained()
		isWaiting = open.checkHealth(now) || isWaiting
	}
	if isDelaying := e.batcher.adjustDelay(now); isDelaying || isWaiting {
		m.scheduleCheck()
	}
}

// checkHealth reports whether the connection awaits a reply, a pong or space in its socket.
func (c *connection) checkHealth(now time.Duration) (isWaiting bool) {
	isWaiting = c.calls.expireCalls(now) || c.isPongExpected.Load() || c.sendAccount.usedBytes.Load() > 0 || c.isDrainedByPeer.Load()
	if c.hasReceived.Swap(false) || !isWaiting || c.silentCheckCount >= pingCheckCount && c.isReaderBehind() {
		c.silentCheckCount = 0
		return isWaiting
	}
	c.silentCheckCount++
	switch {
	case c.silentCheckCount >= closeCheckCount:
		c.fail(fmt.Errorf("no answer to pings for %s", closeCheckCount*checkInterval))
	case c.silentCheckCount >= suspectCheckCount:
		excused := min(excusedRoundTrips*c.endpoint.roundTrips.getMeasured(), maxExcusedSilence)
		// A connection that has been replaced says nothing about the peer's current process.
		if c.peer.routes[c.lane].Load() == c && c.silentCheckCount >= suspectCheckCount+int(excused/checkInterval) {
			c.peer.markSuspect(now+silenceSuspicionLifetime, errSilent)
		}
	case c.silentCheckCount == pingCheckCount:
		c.sendPing()
	}
	return true
}

// isReaderBehind reports whether data has arrived that the reader goroutine has had no CPU time to read.
func (c *connection) isReaderBehind() bool {
	opened := c.stream.Load()
	return opened != nil && !c.peer.isPartitioned.Load() && opened.socket.hasUnreadInput()
}
