package node

import (
	"runtime/metrics"
	"sync"
	"time"
)

// The node is overloaded if more than one in lateWakeupRatio of the goroutines that became runnable waited for
// a core for longer than lateWakeupDelay, which is about the time of one cached page.
const (
	lateWakeupDelay = 250 * time.Microsecond
	lateWakeupRatio = 20
)

// schedulerMonitor detects that the process has more runnable work than cores. It is not safe for concurrent use.
type schedulerMonitor struct {
	totalCount, lateCount uint64
}

// isOverloaded describes the time since its previous call.
func (m *schedulerMonitor) isOverloaded() bool {
	histogram := readSchedulerDelays()
	var totalCount, lateCount uint64
	for index, count := range histogram.Counts {
		if totalCount += count; histogram.Buckets[index] >= lateWakeupDelay.Seconds() {
			lateCount += count
		}
	}
	isOverloaded := lateWakeupRatio*(lateCount-m.lateCount) > totalCount-m.totalCount
	m.totalCount, m.lateCount = totalCount, lateCount
	return isOverloaded
}

// readSchedulerDelays returns the times for which runnable goroutines have waited for a core, since the process started.
func readSchedulerDelays() *metrics.Float64Histogram {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	return samples[0].Value.Float64Histogram()
}

// queueDelayMeter measures the mean of those times. It is safe for concurrent use.
type queueDelayMeter struct {
	mutex        sync.Mutex // guards the fields below
	totalCount   uint64
	totalSeconds float64
	meanDelay    time.Duration
	measureTime  time.Time
}

// getMeanDelay describes the time since the previous measurement, or repeats one that is at most maxAge old.
func (m *queueDelayMeter) getMeanDelay(maxAge time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.measureTime) <= maxAge {
		return m.meanDelay
	}
	histogram := readSchedulerDelays()
	var totalCount uint64
	var totalSeconds float64
	for index, count := range histogram.Counts {
		totalCount, totalSeconds = totalCount+count, totalSeconds+float64(count)*max(histogram.Buckets[index], 0)
	}
	m.meanDelay = time.Duration((totalSeconds - m.totalSeconds) * float64(time.Second) / float64(max(totalCount-m.totalCount, 1)))
	m.totalCount, m.totalSeconds, m.measureTime = totalCount, totalSeconds, time.Now()
	return m.meanDelay
}
