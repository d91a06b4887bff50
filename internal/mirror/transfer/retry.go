package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/system/timing"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
	// maxTransientAttempts take about 6 s.
	maxTransientAttempts = 15
	// minUnavailableAttempts let a transfer that outlasts the retry timeout be repeated.
	minUnavailableAttempts = 4
	// minOutageFailureCount keeps a few adjacent keys that always fail from passing for an outage at a low concurrency.
	minOutageFailureCount = 4
	// overloadedConcurrency is the lowest limit to which SlowDown leads.
	overloadedConcurrency = 2
	probeInterval         = time.Second
)

// ErrOutage means that nothing at all has succeeded for the retry timeout, whatever its key, so the sync should end.
var ErrOutage = errors.New("no request has succeeded for a long time")

// Retrier limits the operations in progress and repeats those that fail. SlowDown halves the limit, and each round
// of successes raises it by one. It is safe for concurrent use.
type Retrier struct {
	// ProbeStores, if set, reports whether both sides answer a request that reads no object.
	ProbeStores func(context.Context) bool

	maxLimit int
	timeout  time.Duration
	// unreadableCount counts the operations that have failed with ErrUnreadable while the stores answered.
	unreadableCount atomic.Int64

	mutex   sync.Mutex // guards the fields below
	hasSlot sync.Cond
	limit   float64
	// decreaseCount tells an operation whether the limit has been halved since it began.
	activeCount, decreaseCount int
	succeededAt                time.Time
	// failureCount counts the operations that have failed after the timeout since succeededAt.
	failureCount int

	// probeMutex guards probedAt, the time of the last probe, and areStoresAnswering its result.
	probeMutex         sync.Mutex
	probedAt           time.Time
	areStoresAnswering bool
}

// NewRetrier returns a retrier that waits up to timeout for an unavailable store.
func NewRetrier(concurrency int, timeout time.Duration) *Retrier {
	retrier := &Retrier{maxLimit: concurrency, timeout: timeout, limit: float64(concurrency), succeededAt: time.Now()}
	retrier.hasSlot.L = &retrier.mutex
	return retrier
}

// Do calls operation until it succeeds or fails permanently. operation must end when ctx does, and must not call Do.
func (r *Retrier) Do(ctx context.Context, operation func() error) error {
	var firstFailedAt time.Time
	var slotWaitTime time.Duration // since firstFailedAt
	for attemptCount := 1; ; attemptCount++ {
		waitStart := time.Now()
		decreaseCount := r.acquireSlot()
		slotWaitTime += time.Since(waitStart)
		err := context.Cause(ctx)
		if err == nil {
			err = operation()
		}
		isOverloaded := errors.Is(err, storage.ErrSlowDown)
		isUnavailable := isOverloaded || errors.Is(err, storage.ErrUnavailable)
		// The cause of ctx may be another operation's ErrOutage, which has a retryable class. No delay would pace its retries.
		if ctx.Err() != nil || !isUnavailable && (!errors.Is(err, storage.ErrTransient) || attemptCount >= maxTransientAttempts) {
			r.releaseSlot(ctx.Err() == nil)
			return err
		}
		if attemptCount == 1 {
			firstFailedAt, slotWaitTime = time.Now(), 0
		}
		delay := min(minRetryDelay<<min(attemptCount-1, maxTransientAttempts), maxRetryDelay)
		delay -= rand.N(delay / 2)
		// Only the first ambiguous refusals count, so that a key that is always unavailable does not slow the others for good.
		if isOverloaded || attemptCount <= maxTransientAttempts && errors.Is(err, storage.ErrAmbiguousRefusal) && !r.hasManyUnreadableObjects() {
			// The slot stays taken, so that no other operation replaces the refused one at once.
			r.decreaseLimit(decreaseCount)
			timing.Sleep(ctx, delay)
			delay = 0
		}
		succeededAt := r.releaseSlot(false)
		failedTime := time.Since(firstFailedAt)
		// Under a low limit, a few refusals and the waits for their slots would pass for an unavailable key.
		if errors.Is(err, storage.ErrAmbiguousRefusal) && time.Since(succeededAt) < r.timeout {
			failedTime -= slotWaitTime
		}
		// An incremental run has tasks only for the objects that keep failing, and would wait for each of them.
		if errors.Is(err, storage.ErrUnreadable) && attemptCount >= minUnavailableAttempts && (failedTime >= r.timeout || r.hasManyUnreadableObjects()) && r.recordUnreadable(ctx) {
			return err
		}
		if isUnavailable && attemptCount >= minUnavailableAttempts && failedTime >= r.timeout {
			if time.Since(succeededAt) >= r.timeout && (isOverloaded || r.recordFailure()) {
				return fmt.Errorf("%w: %w", ErrOutage, err)
			} else if !isOverloaded {
				return err
			}
		}
		timing.Sleep(ctx, delay)
	}
}

// Fetch is Do for an operation that has a result.
func Fetch[Value any](ctx context.Context, retrier *Retrier, operation func() (Value, error)) (value Value, err error) {
	err = retrier.Do(ctx, func() (err error) {
		value, err = operation()
		return err
	})
	return value, err
}

func (r *Retrier) acquireSlot() (decreaseCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.activeCount >= int(r.limit) {
		r.hasSlot.Wait()
	}
	r.activeCount++
	return r.decreaseCount
}

// releaseSlot returns when an operation last got a final answer.
func (r *Retrier) releaseSlot(isAnswered bool) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeCount--
	r.hasSlot.Signal()
	if isAnswered {
		previous := int(r.limit)
		r.failureCount = 0
		if r.limit, r.succeededAt = min(r.limit+1/r.limit, float64(r.maxLimit)), time.Now(); int(r.limit) > previous {
			r.hasSlot.Signal()
		}
	}
	return r.succeededAt
}

// recordFailure reports whether more operations have failed than run at once. Up to that number, their keys may be the
// cause: nothing else was tried meanwhile.
func (r *Retrier) recordFailure() (isOutage bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failureCount++
	return r.failureCount > max(r.maxLimit, minOutageFailureCount)
}

// recordUnreadable reports whether the stores answer, so that an ErrUnreadable is the failure of its object and no outage.
func (r *Retrier) recordUnreadable(ctx context.Context) bool {
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	if r.ProbeStores != nil && time.Since(r.probedAt) >= probeInterval {
		r.areStoresAnswering = r.ProbeStores(ctx)
		r.probedAt = time.Now()
	}
	if r.areStoresAnswering {
		r.unreadableCount.Add(1)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.succeededAt = time.Now()
	}
	return r.areStoresAnswering
}

// hasManyUnreadableObjects ends the waits for further ones. The run has failed by then.
func (r *Retrier) hasManyUnreadableObjects() bool {
	return r.unreadableCount.Load() >= int64(max(r.maxLimit, minOutageFailureCount))
}

func (r *Retrier) decreaseLimit(decreaseCountAtStart int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if decreaseCountAtStart == r.decreaseCount {
		r.decreaseCount++
		r.limit = max(r.limit/2, float64(min(overloadedConcurrency, r.maxLimit)))
	}
}
