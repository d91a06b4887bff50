package disk

import (
	"sync/atomic"
	"time"

	"shardwalk/internal/system/timing"
)

// minSlowdownBase is the least service time that a slowdown multiplies.
const minSlowdownBase = 100 * time.Microsecond

// movingAverage is an exponentially weighted mean of durations. Concurrent additions may lose a sample.
type movingAverage struct{ nanoseconds atomic.Int64 }

func (m *movingAverage) add(sample time.Duration) {
	mean := m.nanoseconds.Load()
	m.nanoseconds.Store(mean + (int64(sample)-mean)/16)
}

func (m *movingAverage) get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// finishRead ends a read or scan of the index that began at start.
func (d *Disk) finishRead(start time.Time) { d.readLatency.add(d.applySlowdown(start)) }

// applySlowdown prolongs an operation that began at start by the injected factor, and returns its duration.
func (d *Disk) applySlowdown(start time.Time) time.Duration {
	elapsed, factor := time.Since(start), d.directory.getSlowdown()
	if factor <= 1 {
		return elapsed
	}
	timing.Sleep(d.guard.ctx, time.Duration(factor*float64(max(elapsed, minSlowdownBase)))-elapsed)
	return time.Since(start)
}
