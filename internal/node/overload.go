package node

import (
	"runtime/metrics"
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
	samples               [1]metrics.Sample
	totalCount, lateCount uint64
}

// isOverloaded describes the time since its previous call.
func (m *schedulerMonitor) isOverloaded() bool {
	m.samples[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.samples[:])
	histogram := m.samples[0].Value.Float64Histogram()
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
