package node

import (
	"runtime/metrics"
	"sync"
	"time"
)

// coreWaitMeter measures the mean time for which runnable goroutines wait for a core. It is safe for concurrent use.
type coreWaitMeter struct {
	mutex        sync.Mutex // guards the fields below
	totalCount   uint64
	totalSeconds float64
	meanWait     time.Duration
	measureTime  time.Time
}

// getMeanWait describes the time since the previous measurement, or repeats one that is at most maxAge old.
func (m *coreWaitMeter) getMeanWait(maxAge time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.measureTime) <= maxAge {
		return m.meanWait
	}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	var totalCount uint64
	var totalSeconds float64
	for index, count := range histogram.Counts {
		totalCount, totalSeconds = totalCount+count, totalSeconds+float64(count)*max(histogram.Buckets[index], 0)
	}
	m.meanWait = time.Duration((totalSeconds - m.totalSeconds) * float64(time.Second) / float64(max(totalCount-m.totalCount, 1)))
	m.totalCount, m.totalSeconds, m.measureTime = totalCount, totalSeconds, time.Now()
	return m.meanWait
}
