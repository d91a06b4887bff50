package simulation

import (
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// maxStallTime is how long the process may compute, or have nothing to compute, while simulated time stands still.
const maxStallTime = 2 * time.Minute

// startWatchdog ends the process, with a trace and all stacks, if simulated time stops. That happens when a goroutine
// loops without a delay or waits for a mutex whose holder sleeps, and no timeout inside the bubble can then expire.
// The wait for a core does not count, because CI runs the simulation at idle priority.
// It must be called outside the bubble.
func startWatchdog(testName string, s *scenario, current *atomic.Pointer[trace]) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var lastTime time.Duration
		for stallTime := time.Duration(0); stallTime < maxStallTime; {
			startCPUTime := getProcessCPUTime()
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
			switch recorded := current.Load(); {
			case recorded != nil && recorded.getLastTime() != lastTime:
				lastTime, stallTime = recorded.getLastTime(), 0
			case hasOtherActiveGoroutines():
				stallTime += min(getProcessCPUTime()-startCPUTime, time.Second)
			default:
				stallTime += time.Second
			}
		}
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s: simulated time has stopped at %v\n%s", testName, lastTime, saveTrace(s, current.Load())))
	}()
	return func() { close(stopped) }
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// hasOtherActiveGoroutines reports whether any goroutine but the caller is running or runnable.
func hasOtherActiveGoroutines() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > 1
}
