package admission

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Holder is the request that holds a slot.
type Holder interface {
	// InterruptIfStalled ends a request whose client makes no progress, and reports whether it did.
	InterruptIfStalled() bool
}

// Slot is the right to run one request. Only that request may call its methods.
type Slot struct {
	// The mutex of pool guards the fields that precede the slot's own mutex.
	pool      *Pool
	flow      Flow
	byteCount int64
	// hasPassed is set if the slot counts in Pool.passedBytes.
	hasPassed bool
	// activeElement is nil while the slot is suspended. Otherwise the slot has counted toward the limit since activeTime.
	activeElement *list.Element
	activeTime    time.Time

	// mutex guards holder, so that a connection is never interrupted after its request has ended.
	mutex  sync.Mutex
	holder Holder
}

// GetPool returns the pool that the slot belongs to.
func (s *Slot) GetPool() *Pool { return s.pool }

// SetHolder makes the slot evictable.
func (s *Slot) SetHolder(holder Holder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = holder
}

func (s *Slot) evictIfStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || !s.holder.InterruptIfStalled() {
		return false
	}
	s.holder = nil
	return true
}

// Suspend is for a request that waits for its client, and so costs the cluster nothing. The slot still covers
// its memory, but does not count toward the limit. Suspend does nothing if the slot is suspended already.
func (s *Slot) Suspend() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.deactivateLocked()
	s.pool.grantSlotsLocked()
}

// Resume follows Suspend, and waits until the pool is below its limit. It precedes the requests of its flow
// that have no slot yet. It fails like Pool.Acquire, and the slot then stays suspended.
func (s *Slot) Resume(ctx context.Context) error {
	a := s.pool
	a.mutex.Lock()
	now := time.Now()
	if a.queueLength > 0 || !a.isBelowLimitLocked(now) {
		_, err := a.unlockAndWait(ctx, s.flow, &waiter{batchTime: ReadmissionTime, suspended: s})
		return err
	}
	defer a.mutex.Unlock()
	s.activateLocked(now)
	return nil
}

func (s *Slot) activateLocked(now time.Time) {
	s.activeTime, s.activeElement = now, s.pool.active.PushBack(s)
	s.pool.flows[s.flow].activeCount++
}

func (s *Slot) deactivateLocked() {
	if s.activeElement != nil {
		s.pool.active.Remove(s.activeElement) // It ignores an element that has expired.
		s.activeElement = nil
		s.pool.flows[s.flow].activeCount--
	}
}

// Release returns the slot to its pool.
func (s *Slot) Release() {
	s.SetHolder(nil)
	a := s.pool
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.deactivateLocked()
	state := a.flows[s.flow]
	state.heldCount, state.heldBytes = state.heldCount-1, state.heldBytes-s.byteCount
	state.queue.releaseCount++
	a.removeIfIdleLocked(state)
	a.free = append(a.free, s)
	a.countMemoryLocked(s, -1)
	a.grantSlotsLocked()
}
