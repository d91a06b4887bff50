package coalesce

import (
	"sync"
	"time"
)

const (
	// maxPacedDuration caps the duration that one batch contributes to the pacing, so that a batch that waits
	// for a failed node does not delay the following ones.
	maxPacedDuration = 100 * time.Millisecond
	// Once twice the overlap have started since the latest one that has ended, everything is slow. The time between
	// starts then doubles from minBackoff, at most maxBackoffDoublings times (I19).
	minBackoff          = 4 * time.Millisecond
	maxBackoffDoublings = 7
)

// Batcher passes each item to an execution that starts after the item was added. Unlike with a SerialCoalescer,
// executions overlap, so an item never waits for one in flight to end. Their starts are spread evenly over
// the mean duration of an execution, so batches grow and become rarer when the system slows down.
type Batcher[Item any] struct {
	run              func([]Item)
	overlap, maxSize int

	mutex   sync.Mutex // guards the fields below
	pending []Item
	// isStarting is set from the creation of an execution's goroutine until it takes its items.
	isStarting   bool
	runningCount int
	// Executions are numbered from 1 in the order of their starts.
	lastStarted, lastEnded int
	lastStartTime          time.Time
	meanDuration           time.Duration
	timer                  *time.Timer
}

// NewBatcher returns a batcher that calls run, each time on a new goroutine, with at most maxSize items.
// Under load about overlap executions are in flight.
func NewBatcher[Item any](overlap, maxSize int, run func([]Item)) *Batcher[Item] {
	return &Batcher[Item]{run: run, overlap: overlap, maxSize: maxSize}
}

// Add queues items for the next execution. It does not block.
func (b *Batcher[Item]) Add(items ...Item) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pending = append(b.pending, items...)
	b.scheduleLocked()
}

func (b *Batcher[Item]) scheduleLocked() {
	if len(b.pending) == 0 || b.isStarting {
		return
	}
	// Starts that are meanDuration*n/overlap² apart keep n executions in flight exactly if n equals overlap.
	delay := b.meanDuration * time.Duration(min(b.runningCount, 2*b.overlap)) / time.Duration(b.overlap*b.overlap)
	if excess := b.lastStarted - b.lastEnded - 2*b.overlap; excess >= 0 {
		delay = max(delay, minBackoff<<min(excess, maxBackoffDoublings))
	}
	switch delay -= time.Since(b.lastStartTime); {
	case delay <= 0 || len(b.pending) >= b.maxSize:
		b.isStarting = true
		if b.timer != nil {
			b.timer.Stop()
		}
		go b.runBatch()
	case b.timer == nil:
		b.timer = time.AfterFunc(delay, func() { b.Add() })
	default:
		b.timer.Reset(delay)
	}
}

func (b *Batcher[Item]) runBatch() {
	b.mutex.Lock()
	size, startTime := min(len(b.pending), b.maxSize), time.Now()
	items := b.pending[:size]
	b.pending = append([]Item(nil), b.pending[size:]...)
	b.isStarting, b.lastStartTime = false, startTime
	b.runningCount++
	b.lastStarted++
	number := b.lastStarted
	b.scheduleLocked()
	b.mutex.Unlock()

	b.run(items)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningCount--
	b.lastEnded = max(b.lastEnded, number)
	b.meanDuration += (min(time.Since(startTime), maxPacedDuration) - b.meanDuration) / 8
	b.scheduleLocked()
}
