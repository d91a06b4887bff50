package disk

import (
	"sync"
	"sync/atomic"
	"time"
)

// commitClock wakes the disks of a busy node together, so that their replies share socket writes.
type commitClock struct {
	mutex  sync.Mutex // Guards latest.
	latest *commitTick
}

// commitTick is one wake-up of a node's committers.
type commitTick struct {
	// startTime is relative to Host.openedAt.
	startTime time.Duration
	// activeCount is the number of committers that have waited for the tick and have not finished their batch.
	activeCount atomic.Int32
}

func (c *commitClock) joinTick(startTime time.Duration) *commitTick {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest == nil || c.latest.startTime != startTime {
		c.latest = &commitTick{startTime: startTime}
	}
	c.latest.activeCount.Add(1)
	return c.latest
}

// waitForCommitTick lets a committer's queue grow. It returns nil if the node has no commit interval, or if this
// disk syncs so slowly that the replies of the others must not wait for it.
func (h *Host) waitForCommitTick(pacer *syncPacer) (tick *commitTick) {
	if h.options.GetCommitInterval == nil {
		return nil
	}
	nodeInterval := h.options.GetCommitInterval()
	if nodeInterval <= 0 {
		return nil
	}
	interval, now := pacer.stretchInterval(nodeInterval), time.Since(h.openedAt)
	startTime := now.Truncate(interval) + interval
	if interval == nodeInterval {
		tick = h.commitClock.joinTick(startTime)
	}
	pacer.sleepFor(startTime - now)
	return tick
}

// finishCommit takes the result of waitForCommitTick, after the replies of that batch.
func (h *Host) finishCommit(tick *commitTick) {
	if tick != nil && tick.activeCount.Add(-1) == 0 && h.options.OnCommitsFinished != nil {
		h.options.OnCommitsFinished()
	}
}
