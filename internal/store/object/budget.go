package object

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// reclaimInterval is how often each waiter asks the holders for a unit, and how long a Reader may refuse.
	reclaimInterval = 50 * time.Millisecond
	// budgetWaitTimeout bounds the wait of a stream that has not begun. One that has begun is never refused.
	budgetWaitTimeout = 20 * time.Second
)

// budget bounds the stripes that a node's streams hold in one direction. Streams take one unit for each stripe,
// in arrival order, so a stream that waits holds no memory and a long one cannot starve the others.
// Uploads and downloads have separate budgets, because a copy waits for one while it holds the other.
type budget struct {
	capacity int

	mutex     sync.Mutex // guards usedCount and waiters
	usedCount int
	waiters   []chan struct{}

	holdersMutex sync.Mutex // guards holders, and is held during each call of reclaim
	holders      []holder   // oldest first
}

// holder is a stream that holds units while it depends on its client.
type holder interface {
	// reclaim is called while another stream waits, and must not block. It reports whether the stream gives up its units.
	reclaim() bool
}

// acquire waits for a unit. The caller must hold none that it cannot release without this one.
func (b *budget) acquire(ctx context.Context, hasBegun bool) error {
	b.mutex.Lock()
	if b.usedCount < b.capacity {
		b.usedCount++
		b.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	b.waiters = append(b.waiters, granted)
	b.mutex.Unlock()

	if !hasBegun {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, budgetWaitTimeout, fmt.Errorf("%w for %v", ErrBusy, budgetWaitTimeout))
		defer cancel()
	}
	ticker := time.NewTicker(reclaimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-granted:
			return nil
		case <-ticker.C:
			b.reclaimUnit()
		case <-ctx.Done():
			if !b.removeWaiter(granted) {
				b.release()
			}
			return context.Cause(ctx)
		}
	}
}

func (b *budget) hasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0
}

func (b *budget) removeWaiter(waiter chan struct{}) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, waiter)
	if index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
	}
	return index >= 0
}

// tryAcquireSpare takes unitCount units, which may be zero, if the total stays within half of the budget.
// The other half is reserved for streams that hold nothing.
func (b *budget) tryAcquireSpare(unitCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedCount+unitCount > b.capacity/2 {
		return false
	}
	b.usedCount += unitCount
	return true
}

func (b *budget) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiters) == 0 {
		b.usedCount--
		return
	}
	close(b.waiters[0])
	b.waiters = b.waiters[1:]
}

func (b *budget) addHolder(added holder) {
	b.holdersMutex.Lock()
	defer b.holdersMutex.Unlock()
	b.holders = append(b.holders, added)
}

// removeHolder returns once no call of removed.reclaim is in progress or will follow.
func (b *budget) removeHolder(removed holder) {
	b.holdersMutex.Lock()
	defer b.holdersMutex.Unlock()
	b.holders = slices.DeleteFunc(b.holders, func(other holder) bool { return other == removed })
}

func (b *budget) reclaimUnit() {
	b.holdersMutex.Lock()
	defer b.holdersMutex.Unlock()
	if index := slices.IndexFunc(b.holders, holder.reclaim); index >= 0 {
		b.holders = slices.Delete(b.holders, index, index+1)
	}
}
