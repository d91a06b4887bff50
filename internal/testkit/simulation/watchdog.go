package simulation

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// maxStalledTicks is the number of seconds for which the process may run while simulated time stands still.
// Each nodesPerExtraTick nodes add one, because all nodes start at the same instant: on a saturated machine, 992 took over 120.
const maxStalledTicks, nodesPerExtraTick = 120, 2

// startWatchdog ends the process, with a trace and all stacks, if simulated time stops. That happens when a goroutine
// loops without a delay or waits for a mutex whose holder sleeps, and no timeout inside the bubble can then expire.
// It counts ticks instead of reading the clock, so that a process that gets no CPU time is not ended.
// It must be called outside the bubble.
func startWatchdog(testName string, s *scenario, current *atomic.Pointer[trace]) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var lastTime time.Duration
		for stalledTicks := 0; stalledTicks < maxStalledTicks+s.nodeCount/nodesPerExtraTick; stalledTicks++ {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
			if recorded := current.Load(); recorded != nil && recorded.getLastTime() != lastTime {
				lastTime, stalledTicks = recorded.getLastTime(), 0
			}
		}
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s: simulated time has stopped at %v\n%s", testName, lastTime, saveTrace(s, current.Load())))
	}()
	return func() { close(stopped) }
}
