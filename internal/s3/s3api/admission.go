package s3api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// queueTimeout bounds the wait for a slot. It exceeds evictionStallTime, so that a
	// request that arrives behind stalled clients outlasts them.
	queueTimeout = 5 * time.Second
	// evictionStallTime is how long a client may stall while other requests wait for its slot.
	evictionStallTime = time.Second
	evictionInterval  = 100 * time.Millisecond
)

// admission bounds the number of requests in progress, and the number that wait in FIFO order.
type admission struct {
	slots          []slot
	free           chan *slot
	queueLength    atomic.Int64
	maxQueueLength int64
	evictionLimit  *rate.Limiter
	metrics        *metrics
}

// slot is the right to run one request.
type slot struct {
	admission *admission
	// mutex guards holder, so that a connection is never interrupted after its request has ended.
	mutex  sync.Mutex
	holder *clientStream
}

func newAdmission(slotCount, maxQueueLength int, metrics *metrics) *admission {
	a := &admission{
		slots: make([]slot, slotCount), free: make(chan *slot, slotCount), maxQueueLength: int64(maxQueueLength),
		evictionLimit: rate.NewLimiter(rate.Every(evictionInterval), 1), metrics: metrics,
	}
	for index := range a.slots {
		a.slots[index].admission = a
		a.free <- &a.slots[index]
	}
	return a
}

// acquire returns a slot that the caller must release, errSlowDown, or the error of ctx.
func (a *admission) acquire(ctx context.Context, holder *clientStream) (*slot, error) {
	var acquired *slot
	select {
	case acquired = <-a.free:
	default:
		var err error
		if acquired, err = a.waitForSlot(ctx); err != nil {
			return nil, err
		}
	}
	acquired.setHolder(holder)
	return acquired, nil
}

func (a *admission) waitForSlot(ctx context.Context) (*slot, error) {
	defer a.queueLength.Add(-1)
	if a.queueLength.Add(1) <= a.maxQueueLength {
		a.metrics.queuedRequests.Inc()
		defer a.metrics.queuedRequests.Dec()
		// Eviction runs on a timer of its own, because leaving the select would forfeit the position in the queue.
		stopEviction := runPeriodically(evictionInterval, a.evictStalledClients)
		defer stopEviction()
		select {
		case acquired := <-a.free:
			return acquired, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(queueTimeout):
		}
	}
	a.metrics.rejections.Inc()
	return nil, errSlowDown
}

// evictStalledClients interrupts at most one stalled client for each waiting request.
func (a *admission) evictStalledClients() {
	if !a.evictionLimit.Allow() {
		return
	}
	remainingCount := a.queueLength.Load()
	for index := 0; index < len(a.slots) && remainingCount > 0; index++ {
		if a.slots[index].evictIfStalled() {
			a.metrics.evictions.Inc()
			remainingCount--
		}
	}
}

func (s *slot) evictIfStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || s.holder.getStallTime() < evictionStallTime {
		return false
	}
	s.holder.interrupt()
	s.holder = nil
	return true
}

func (s *slot) setHolder(holder *clientStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = holder
}

func (s *slot) release() {
	s.setHolder(nil)
	s.admission.free <- s
}

// runPeriodically calls action after every interval. No call is in progress once stop has returned.
func runPeriodically(interval time.Duration, action func()) (stop func()) {
	stopped, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(interval, func() {
		defer close(finished)
		for {
			action()
			select {
			case <-stopped:
				return
			case <-time.After(interval):
			}
		}
	})
	return func() {
		if !timer.Stop() {
			close(stopped)
			<-finished
		}
	}
}
