package disk

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// syncCostFactor is the ratio of the time between two batches to the CPU time of a sync, on a node without an idle core.
	syncCostFactor = 300
	// waitFactor bounds that time by a multiple of the committer's wait for a core. With idle cores, pacing would only
	// slow the clients that wait for each reply.
	waitFactor = 16
	// timerResolution is how late a timer may fire in an idle process.
	timerResolution = time.Millisecond
	// maxPacedInterval bounds what pacing adds to each phase of a write.
	maxPacedInterval = 32 * time.Millisecond
	// syncsPerSample spreads the cost of reading the thread's CPU clock.
	syncsPerSample = 8
)

// syncPacer keeps syncs from using up the cores of a busy node. A sync costs a few microseconds of CPU time on
// some devices and hundreds on others, such as a virtual disk that many threads share. Its duration says nothing
// about that: a pause after a slow but cheap sync would only add latency (journal/decisions/disks/write-journal.md).
type syncPacer struct {
	cost, lateness movingAverage
	syncCount      int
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
	target := min(syncCostFactor*p.cost.get(), waitFactor*(p.lateness.get()-timerResolution), maxPacedInterval)
	for 3*interval < 2*target {
		interval *= 2
	}
	return interval
}

// sleepFor sleeps, and measures how much longer that takes than delay.
func (p *syncPacer) sleepFor(delay time.Duration) {
	start := time.Now()
	time.Sleep(delay)
	p.lateness.add(min(time.Since(start)-delay, maxPacedInterval))
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // Without this clock, syncs count as free.
	return time.Duration(reading.Nano())
}
