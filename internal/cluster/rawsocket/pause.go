package rawsocket

import (
	"sync"
	"time"

	"shardwalk/internal/cluster/presence"
)

// pauseDetector finds the pauses of the process as gaps between the calls of getRecentPause.
type pauseDetector struct {
	mutex                          sync.Mutex
	lastCall, pauseStart, pauseEnd time.Time
}

// getPauseDetector returns the detector of this process, which runs from the first call on.
var getPauseDetector = sync.OnceValue(func() *pauseDetector {
	detector := &pauseDetector{lastCall: time.Now()}
	go func() {
		for range time.Tick(presence.SilenceLimit / 5) {
			detector.getRecentPause(time.Time{})
		}
	}()
	return detector
})

// getRecentPause returns the start of a pause that has ended after since and within presence.SilenceLimit, or zero.
// Pauses that follow each other as closely count as one.
func (d *pauseDetector) getRecentPause(since time.Time) (start time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.lastCall) >= presence.SilenceLimit {
		if d.lastCall.Sub(d.pauseEnd) >= presence.SilenceLimit {
			d.pauseStart = d.lastCall
		}
		d.pauseEnd = now
	}
	if d.lastCall = now; now.Sub(d.pauseEnd) >= presence.SilenceLimit || !d.pauseEnd.After(since) {
		return time.Time{}
	}
	return d.pauseStart
}
