package relay

import (
	"sync"
	"time"
)

// A gateway's load is high for highLoadTime after it exceeds maxWindowRequests in one loadWindow, or maxInFlight.
// The relays that all gateways share would then limit the cluster's write rate (journal/write-relay.md).
const (
	loadWindow        = 500 * time.Millisecond
	maxWindowRequests = 125
	maxInFlight       = 24
	// highLoadTime keeps most commits on the relay of their prepare, which delivers them in order.
	highLoadTime = time.Second
)

// loadMeter measures a gateway's relayed requests. It is safe for concurrent use.
type loadMeter struct {
	mutex                      sync.Mutex
	windowStart, highUntil     time.Time
	windowCount, inFlightCount int
}

func (m *loadMeter) beginRequest(now time.Time) (isHigh bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.windowStart) >= loadWindow {
		m.windowStart, m.windowCount = now, 0
	}
	m.windowCount++
	m.inFlightCount++
	if m.windowCount > maxWindowRequests || m.inFlightCount > maxInFlight {
		m.highUntil = now.Add(highLoadTime)
	}
	return now.Before(m.highUntil)
}

func (m *loadMeter) endRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.inFlightCount--
}
