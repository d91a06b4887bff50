package relay

import (
	"math"
	"sync"
	"time"
)

const (
	// singleRelayRate is the number of writes a second up to which a group has one relay.
	singleRelayRate = 1600
	// groupsPerRelay bounds the groups whose gateways share a relay, and so the connections of that node.
	groupsPerRelay = 4
	rateWindow     = 500 * time.Millisecond
)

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
