package quorum

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

// counterClock supplies the ticks of a gateway's proposals. It runs on from the highest counter that the gateway
// has seen, so that a gateway whose wall clock is behind rarely has a conflict. It is safe for concurrent use.
type counterClock struct {
	mutex sync.Mutex // guards the fields below
	// observedTick was seen at observedTime, which is a reading of the monotonic clock.
	observedTick uint64
	observedTime time.Time
	// lastTicks is indexed by a hash of the key, so that a busy gateway does not run ahead of time.
	lastTicks [1024]uint64
}

func (c *counterClock) extrapolateLocked() uint64 {
	if c.observedTick == 0 {
		return 0
	}
	// One tick is left out, because takeTick adds one. Gateways would otherwise drive each other ahead of time.
	return c.observedTick + uint64(max(time.Since(c.observedTime)/record.CounterTick-1, 0))
}

func (c *counterClock) observeCounter(counter uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tick := record.GetCounterTick(counter); tick > c.extrapolateLocked() {
		c.observedTick, c.observedTime = tick, time.Now()
	}
}

// takeTick returns a tick above every earlier one of key and above every observed counter.
func (c *counterClock) takeTick(key record.Key, now time.Time) uint64 {
	lastTick := &c.lastTicks[xxh3.HashString(string(key))%uint64(len(c.lastTicks))]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*lastTick = max(record.GetClockTick(now), c.extrapolateLocked()+1, *lastTick+1)
	return *lastTick
}

// takeCounter returns a counter that no other write of the key has, above every counter that this gateway has seen.
func (w *Write) takeCounter() uint64 {
	counter := record.NewCounter(w.client.clock.takeTick(w.target.Key, w.client.Now()), w.client.Node)
	if w.target.IsConditional() {
		return record.GetConditionalCounter(counter)
	}
	return counter
}
