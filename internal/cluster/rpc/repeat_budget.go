package rpc

import (
	"sync"
	"time"
)

const (
	// A node may waste one repeat in each wasteInterval.
	wasteInterval = 20 * time.Millisecond
	// wasteWindow is the time whose allowance may be used at once, and also the longest time for which repeats stop.
	wasteWindow = time.Second
)

// RepeatBudget stops a node's optional repeats (hedges, resends and fallbacks) while they only add load (I19).
//
// It is charged afterwards, for a repeat that has turned out to be unnecessary. The repeats that bypass a failed,
// paused or very slow peer are necessary and cost nothing, however many they are (I7).
// It is safe for concurrent use, and its zero value is a full budget.
type RepeatBudget struct {
	mutex sync.Mutex // guards fullTime
	// fullTime is when all charges will have been repaid.
	fullTime time.Time
}

// IsAvailable reports whether a repeat may start. If not, the request keeps waiting for its earlier calls.
func (b *RepeatBudget) IsAvailable() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Until(b.fullTime) <= wasteWindow
}

// ChargeWaste records a repeat that was unnecessary, because the call that it replaced was answered about as soon.
func (b *RepeatBudget) ChargeWaste() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	debt := max(time.Until(b.fullTime), 0) + wasteInterval
	b.fullTime = time.Now().Add(min(debt, 2*wasteWindow))
}

// GetRepeatBudget implements Transport.
func (e *Endpoint) GetRepeatBudget() *RepeatBudget { return &e.repeatBudget }
