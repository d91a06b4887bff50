package disk

import (
	"sync"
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

// maxLatencyAge is the time without a sample after which a recentAverage starts again.
const maxLatencyAge = time.Minute

// recentAverage is a movingAverage that expires, so that an idle disk is not reported as slow for a past delay.
type recentAverage struct {
	mutex      sync.Mutex // guards sampleTime
	sampleTime time.Time
	mean       movingAverage
}

func (r *recentAverage) add(sample time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireLocked()
	r.sampleTime = time.Now()
	r.mean.nanoseconds.CompareAndSwap(0, int64(sample))
	r.mean.add(sample)
}

func (r *recentAverage) get() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireLocked()
	return r.mean.get()
}

func (r *recentAverage) expireLocked() {
	if time.Since(r.sampleTime) > maxLatencyAge {
		r.mean.nanoseconds.Store(0)
	}
}

// GetMeanSyncLatency returns the mean of Status.SyncLatency over the disks that have one, or zero.
func (h *Host) GetMeanSyncLatency() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var sum time.Duration
	var count int64
	for _, held := range h.directories {
		if held.disk != nil {
			if latency := held.disk.syncLatency.get(); latency != 0 {
				sum, count = sum+latency, count+1
			}
		}
	}
	return sum / time.Duration(max(count, 1))
}

// finishRead ends a read or scan of the index that began at start.
func (d *Disk) finishRead(start time.Time) { d.readLatency.add(d.applySlowdown(start)) }

// applySlowdown prolongs an operation that began at start by the injected factor, and returns its duration.
func (d *Disk) applySlowdown(start time.Time) time.Duration {
	elapsed, factor := time.Since(start), d.directory.getSlowdown()
	if factor <= 1 {
		return elapsed
	}
	timing.Sleep(d.guard.Context(), time.Duration(factor*float64(max(elapsed, minSlowdownBase)))-elapsed)
	return time.Since(start)
}
