package object

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// clientStallTimeout is how long one transfer of clientTransferSize bytes may block while requests wait for buffers.
	clientStallTimeout = time.Second
	clientTransferSize = 128 << 10
	budgetWaitTimeout  = 20 * time.Second
)

// budget bounds the stripes that a node's streams hold in one direction. Streams take one unit for each stripe,
// in arrival order, so a stream that waits holds no memory and a long one cannot starve the others.
// Uploads and downloads have separate budgets, because a copy waits for one while it holds the other.
type budget struct {
	capacity int

	mutex     sync.Mutex // guards the following fields
	usedCount int
	waiters   []chan struct{}
	transfers []*clientTransfer // oldest first
}

// clientTransfer is a read from or a write to a client, by a stream that holds units.
type clientTransfer struct {
	start     time.Time
	interrupt func()
}

// acquire waits for a unit. The caller must hold none that it cannot release without this one.
func (b *budget) acquire(ctx context.Context) error {
	b.mutex.Lock()
	if b.usedCount < b.capacity {
		b.usedCount++
		b.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	b.waiters = append(b.waiters, granted)
	b.mutex.Unlock()

	ctx, cancel := context.WithTimeoutCause(ctx, budgetWaitTimeout, fmt.Errorf("%w for %v", ErrBusy, budgetWaitTimeout))
	defer cancel()
	ticker := time.NewTicker(clientStallTimeout / 4)
	defer ticker.Stop()
	for {
		b.interruptStalledClient()
		select {
		case <-granted:
			return nil
		case <-ticker.C:
		case <-ctx.Done():
			if !b.removeWaiter(granted) {
				b.release()
			}
			return context.Cause(ctx)
		}
	}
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

// tryAcquireSpare takes a unit for readahead. Half of the budget is reserved for streams that hold nothing.
func (b *budget) tryAcquireSpare() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedCount >= b.capacity/2 {
		return false
	}
	b.usedCount++
	return true
}

// acquireImmediately takes a unit even beyond the capacity, for a stream that the other budget has admitted.
func (b *budget) acquireImmediately() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedCount++
}

func (b *budget) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiters) == 0 || b.usedCount > b.capacity {
		b.usedCount--
		return
	}
	close(b.waiters[0])
	b.waiters = b.waiters[1:]
}

// runTransfer runs transfer, and calls interrupt if it stalls while another stream waits for a unit.
func (b *budget) runTransfer(interrupt func(), transfer func()) {
	if interrupt == nil {
		transfer()
		return
	}
	entry := &clientTransfer{start: time.Now(), interrupt: interrupt}
	b.mutex.Lock()
	b.transfers = append(b.transfers, entry)
	b.mutex.Unlock()
	defer func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if index := slices.Index(b.transfers, entry); index >= 0 {
			b.transfers = slices.Delete(b.transfers, index, index+1)
		}
	}()
	transfer()
}

// interruptStalledClient interrupts under the mutex, so that no interrupt follows the end of its transfer.
func (b *budget) interruptStalledClient() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.transfers) > 0 && time.Since(b.transfers[0].start) >= clientStallTimeout {
		b.transfers[0].interrupt()
		b.transfers = slices.Delete(b.transfers, 0, 1)
	}
}
