package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// singleRelayRate is the number of writes a second up to which a group has one relay.
	singleRelayRate = 1600
	// groupsPerRelay bounds the groups whose gateways share a relay, and so the connections of that node.
	groupsPerRelay  = 4
	rateWindow      = 500 * time.Millisecond
	backlogLifetime = 5 * time.Second
)

// demandMeter estimates the writes that a gateway is offered. It is safe for concurrent use.
type demandMeter struct {
	writeRate rateMeter
	// backlogTime is when requests last waited for admission, or nil.
	backlogTime atomic.Pointer[time.Time]
}

// countRelays records a write, and returns the number of relays for it. With a backlog, the rate says nothing
// about the demand: a saturated relay lowers it, and would so remain the only one (I19).
func (m *demandMeter) countRelays(now time.Time, groupSize, groupCount int) int {
	rate := m.writeRate.addEvent(now)
	if backlogTime := m.backlogTime.Load(); backlogTime != nil && now.Sub(*backlogTime) < backlogLifetime {
		return groupSize
	}
	return computeRelayCount(rate, groupSize, groupCount)
}

// computeRelayCount returns the number of a group's nodes over which the gateways spread, as estimated by one that
// sends gatewayRate writes a second. Fewer relays put more frames into each socket write, which saves CPU on every
// node, but a saturated relay limits the rate by which the count is chosen. The count therefore grows with its square.
func computeRelayCount(gatewayRate float64, groupSize, groupCount int) int {
	load := gatewayRate * float64(groupSize) / singleRelayRate
	return int(min(math.Ceil(max(load*load, float64(groupCount)/groupsPerRelay)), float64(groupSize)))
}

// rateMeter counts events in consecutive windows. It is safe for concurrent use.
type rateMeter struct {
	mutex                       sync.Mutex // guards the fields below
	windowStart                 time.Time
	currentCount, previousCount int
}

// addEvent returns the events a second. The result rises within a window, and falls only after one.
func (m *rateMeter) addEvent(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.windowStart); elapsed >= rateWindow {
		m.windowStart, m.currentCount, m.previousCount = now, 0, m.currentCount/int(elapsed/rateWindow)
	}
	m.currentCount++
	return float64(max(m.currentCount, m.previousCount)) / rateWindow.Seconds()
}
