package rpc

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBatchDelay is the resolution of the runtime's timers in an idle process.
	minBatchDelay = time.Millisecond
	// batchLevelCount makes the possible delays 0, 1, 2 and 4 ms.
	batchLevelCount = 4
	// urgentLevel is the level of a request that is never delayed, nor is its reply.
	urgentLevel = 255
	// batchLatencyRatio is the least ratio of call latency to delay.
	batchLatencyRatio = 3
	// minBatchCallRate is the calls a second below which frames are too rare to share writes.
	minBatchCallRate    = 1000
	batchAdjustInterval = 100 * time.Millisecond
	// maxDenseFrameGap is the mean time between a connection's frames beyond which a delayed frame would mostly stay alone.
	maxDenseFrameGap = 8 * time.Millisecond
)

// batcher delays small frames on the control lane, so that several share a socket write and a wake-up
// of the receiver, which are most of a call's cost. It does so only while calls are frequent and
// already slow, because they queue for a CPU or a disk: the delay is a fraction of the median
// latency of recent calls. Each request carries its caller's level of delay, so that a node that mostly
// serves calls, as behind a relay, batches its replies too. See journal/decisions/cluster/transport.md.
type batcher struct {
	delay atomic.Int64
	// latencyCounts counts recent calls by the highest level of delay that their latency justifies.
	latencyCounts levelCounts
	// requestCounts counts recent incoming requests by their level.
	requestCounts levelCounts
	// callLevel follows from latencyCounts alone. If it included requestCounts, two nodes would sustain each other's delay.
	callLevel atomic.Int32
	// lastAdjustTime belongs to the monitor.
	lastAdjustTime time.Duration

	// mutex guards the fields below. flushTimer is active whenever connections is not empty.
	mutex         sync.Mutex
	connections   []*connection
	flushTimer    *time.Timer
	lastFlushTime time.Time
}

// GetBatchDelay returns the time for which small frames currently wait for others. It is zero unless calls
// are frequent and already take several times as long.
func (e *Endpoint) GetBatchDelay() time.Duration { return e.batcher.getDelay() }

func (b *batcher) getDelay() time.Duration { return time.Duration(b.delay.Load()) }

func (b *batcher) recordLatency(latency time.Duration) {
	level := bits.Len64(uint64(max(latency, 0) / (batchLatencyRatio * minBatchDelay)))
	b.latencyCounts[min(level, batchLevelCount-1)].Add(1)
}

func (b *batcher) recordRequest(level uint8) {
	if level != urgentLevel {
		b.requestCounts[min(level, batchLevelCount-1)].Add(1)
	}
}

// levelCounts is a histogram of levels of delay.
type levelCounts [batchLevelCount]atomic.Int64

// takeMedian empties the histogram and returns its median, or zero if it grew too slowly during elapsed.
func (c *levelCounts) takeMedian(elapsed time.Duration) int {
	var counts [batchLevelCount]int64
	var callCount int64
	for level := range counts {
		counts[level] = c[level].Swap(0)
		callCount += counts[level]
	}
	if float64(callCount) < minBatchCallRate*elapsed.Seconds() {
		return 0
	}
	level := 0
	for fasterCount := counts[0]; level < batchLevelCount-1 && fasterCount <= callCount/2; fasterCount += counts[level] {
		level++
	}
	return level
}

// adjustDelay reports whether the delay is positive, in which case it must be called again.
func (b *batcher) adjustDelay(now time.Duration) bool {
	elapsed := now - b.lastAdjustTime
	if elapsed < batchAdjustInterval {
		return b.getDelay() > 0
	}
	b.lastAdjustTime = now
	callLevel := b.latencyCounts.takeMedian(elapsed)
	b.callLevel.Store(int32(callLevel))
	var delay time.Duration
	if level := max(callLevel, b.requestCounts.takeMedian(elapsed)); level > 0 {
		delay = minBatchDelay << (level - 1)
	}
	b.delay.Store(int64(delay))
	return delay > 0
}

// tryAdd reports whether c.flushBatch will be called after the current delay.
func (b *batcher) tryAdd(c *connection) bool {
	delay := b.getDelay()
	if delay == 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.connections = append(b.connections, c); len(b.connections) > 1 {
		return true
	}
	// The margin lets FlushBatch come first if it is called once in each delay.
	if delay += delay / 4; b.flushTimer == nil {
		b.flushTimer = time.AfterFunc(delay, func() { b.flushConnections(0) })
	} else {
		b.flushTimer.Reset(delay)
	}
	return true
}

// FlushBatch sends the delayed frames now, unless that has just been done. A node calls it when its disks have
// answered the writes that they collected during one delay, so that the replies do not wait for a second one.
func (e *Endpoint) FlushBatch() {
	e.batcher.flushConnections(e.batcher.getDelay() / 2)
}

// flushConnections does nothing within minInterval of the last flush.
func (b *batcher) flushConnections(minInterval time.Duration) {
	b.mutex.Lock()
	connections := b.connections
	if len(connections) == 0 || time.Since(b.lastFlushTime) < minInterval {
		b.mutex.Unlock()
		return
	}
	b.flushTimer.Stop()
	b.lastFlushTime = time.Now()
	b.connections = make([]*connection, 0, len(connections))
	b.mutex.Unlock()
	for _, batched := range connections {
		batched.flushBatch()
	}
}

// frameGaps is the moving average of the time between the frames that one connection sends.
type frameGaps struct{ lastFrameTime, mean time.Duration }

func (g *frameGaps) recordFrame(now time.Duration) {
	// The cap lets a burst after an idle period become dense within a dozen frames.
	g.mean += (min(now-g.lastFrameTime, 4*maxDenseFrameGap) - g.mean) / 8
	g.lastFrameTime = now
}

func (g *frameGaps) isDense() bool { return g.mean < maxDenseFrameGap }
