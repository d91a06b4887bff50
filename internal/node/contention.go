package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

const (
	contentionInterval = 200 * time.Millisecond
	// Threads are contended once they wait for a core for contendedRatio of the time that they run,
	// and until that falls to uncontendedRatio.
	contendedRatio, uncontendedRatio = 0.6, 0.3
	// minBusyShare is the share of a core below which a process is idle. It is then checked half as often each time, down to idleInterval.
	minBusyShare = 0.05
	idleInterval = 4 * contentionInterval
)

// threadTimes sums the time that a process's threads have run, and have waited for a core.
type threadTimes struct{ running, waiting time.Duration }

func readThreadTimes() (threadTimes, error) {
	var total threadTimes
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return total, fmt.Errorf("list threads: %w", err)
	}
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		if err != nil {
			return total, fmt.Errorf("read the scheduler statistics of thread %d: %w", thread.PID, err)
		}
		total.running += time.Duration(statistics.RunningNanoseconds)
		total.waiting += time.Duration(statistics.WaitingNanoseconds)
	}
	return total, nil
}

func (t threadTimes) isIdle(elapsed time.Duration) bool {
	return t.running.Seconds() < minBusyShare*elapsed.Seconds()
}

// isContended judges the times of one interval.
func (t threadTimes) isContended(wasContended bool) bool {
	if wasContended {
		return t.waiting.Seconds() > uncontendedRatio*t.running.Seconds()
	}
	return t.waiting.Seconds() > contendedRatio*t.running.Seconds()
}

// adaptProcs sets GOMAXPROCS to contendedProcs while the process's threads wait for cores, until ctx ends.
// More threads then add only wake-ups and cache misses (journal/scheduler-threads.md).
func adaptProcs(ctx context.Context, contendedProcs int) error {
	maxProcs, interval, isContended := runtime.GOMAXPROCS(0), contentionInterval, false
	previous, err := readThreadTimes()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
		var current threadTimes
		current, err = readThreadTimes()
		recent := threadTimes{current.running - previous.running, current.waiting - previous.waiting}
		previous = current
		if recent.isIdle(interval) {
			isContended, interval = false, min(2*interval, idleInterval)
		} else {
			isContended, interval = recent.isContended(isContended), contentionInterval
		}
		if isContended {
			runtime.GOMAXPROCS(contendedProcs)
		} else {
			runtime.GOMAXPROCS(maxProcs)
		}
	}
	runtime.GOMAXPROCS(maxProcs)
	return err
}
