package disk

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// syncCostFactor is the least ratio of the time between two batches to the CPU time of a sync, while calls queue.
	syncCostFactor = 300
	// maxPacedInterval bounds what pacing adds to each phase of a write.
	maxPacedInterval = 32 * time.Millisecond
	// syncsPerSample spreads the cost of reading the thread's CPU clock.
	syncsPerSample = 8
)

// syncPacer keeps syncs from using up the cores of a busy node. A sync costs a few microseconds of CPU time on
// some devices and hundreds on others, such as a virtual disk that many threads share. Its duration says nothing
// about that: a pause after a slow but cheap sync would only add latency (journal/write-journal.md).
type syncPacer struct {
	cost      movingAverage
	syncCount int
}

// runSync runs sync, and now and then measures it.
func (p *syncPacer) runSync(sync func()) {
	if p.syncCount++; p.syncCount%syncsPerSample != 0 {
		sync()
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readThreadCPUTime()
	sync()
	p.cost.add(readThreadCPUTime() - start)
}

// stretchInterval doubles the node's commit interval until it is long enough for this disk's syncs.
func (p *syncPacer) stretchInterval(interval time.Duration) time.Duration {
	for interval < maxPacedInterval && 3*interval < 2*syncCostFactor*p.cost.get() {
		interval *= 2
	}
	return interval
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // Without this clock, syncs count as free.
	return time.Duration(reading.Nano())
}
