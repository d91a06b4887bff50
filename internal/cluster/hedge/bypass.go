package hedge

import (
	"maps"
	"sync"
	"time"
)

// A group is bypassed for bypassFactor times the wait that it has caused, up to maxBypassTime.
const bypassFactor, maxBypassTime = 20, time.Minute

// Bypasses remembers the groups whose nodes have failed at work that the caller could then do itself, as in a partial
// partition. It is safe for concurrent use, and its zero value is ready.
type Bypasses struct {
	mutex    sync.Mutex // guards endTimes
	endTimes map[uint64]time.Time
}

// RecordFallback notes a fallback that began after waitTime and succeeded within fallbackTime. One that is slow
// too means load, and starts no bypass (I19).
func (b *Bypasses) RecordFallback(groupID uint64, waitTime, fallbackTime time.Duration) {
	if waitTime <= ComputeSlowThreshold(fallbackTime, 0) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.endTimes == nil {
		b.endTimes = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(b.endTimes, func(_ uint64, endTime time.Time) bool { return endTime.Before(now) })
	b.endTimes[groupID] = now.Add(min(bypassFactor*waitTime, maxBypassTime))
}

// IsActive reports whether the caller is to start its fallback without waiting for the group.
func (b *Bypasses) IsActive(groupID uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.endTimes[groupID])
}

// RemoveGroup ends the bypass of a group.
func (b *Bypasses) RemoveGroup(groupID uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.endTimes, groupID)
}
