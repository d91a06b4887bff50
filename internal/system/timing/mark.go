package timing

import (
	"sync/atomic"
	"time"
)

// Mark remembers when an event last occurred. It is safe for concurrent use, and its zero value has seen no event.
type Mark struct{ lastTime atomic.Pointer[time.Time] }

// Set records an event now.
func (m *Mark) Set() { m.lastTime.Store(new(time.Now())) }

// IsWithin reports whether the last event is less than maxAge old.
func (m *Mark) IsWithin(maxAge time.Duration) bool {
	lastTime := m.lastTime.Load()
	return lastTime != nil && time.Since(*lastTime) < maxAge
}
