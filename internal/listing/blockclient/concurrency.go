package blockclient

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	initialConcurrency = 4
	// A read that is faster than maxReadLatency raises the limit by one, and a slower one lowers it by one.
	maxReadLatency = 3 * time.Second
)

// concurrencyLimiter adapts the reads in progress of a pass to what the link and the nodes deliver.
type concurrencyLimiter struct {
	// slots has maxLimit units, of which the limiter itself holds those above limit.
	slots    *semaphore.Weighted
	maxLimit int

	mutex sync.Mutex // guards limit
	limit int
}

func newConcurrencyLimiter(maxLimit int) *concurrencyLimiter {
	limiter := &concurrencyLimiter{slots: semaphore.NewWeighted(int64(maxLimit)), maxLimit: maxLimit, limit: min(initialConcurrency, maxLimit)}
	limiter.slots.TryAcquire(int64(maxLimit - limiter.limit))
	return limiter
}

// acquireSlot returns the function that ends the read.
func (l *concurrencyLimiter) acquireSlot(ctx context.Context) (releaseSlot func(), err error) {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	startTime := time.Now()
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		next := min(l.limit+1, l.maxLimit)
		if time.Since(startTime) > maxReadLatency {
			next = max(l.limit-1, 1)
		}
		l.slots.Release(int64(1 + next - l.limit))
		l.limit = next
	}, nil
}
