package admission

import (
	"container/list"
	"math"
	"time"
)

const (
	// QueueTimeout bounds the wait for a slot. It exceeds the time after which a stalled client is
	// evicted, so that a request that arrives behind stalled clients outlasts them.
	QueueTimeout = 5 * time.Second
	// maxExpectedWait is the longest queue that is kept, in time. The rest of QueueTimeout covers the error of the estimate.
	maxExpectedWait = QueueTimeout * 4 / 5
)

// ReadmissionTime is the batchTime that precedes all others. It spares a request a second pass through its flow's queue.
var ReadmissionTime = time.Time{}.Add(-1)

type waiter struct {
	byteCount int64
	// batchTime is the start of the waiter's batch delete, ReadmissionTime or zero.
	batchTime time.Time
	// suspended is the slot of a request that waits only for the limit, or nil.
	suspended *Slot
	// granted receives nil if the waiter is refused.
	granted chan *Slot
}

// flowQueue holds the *waiter values of one flow: the suspended ones, and then the others in the order of their batchTime and their arrival.
type flowQueue struct {
	list.List
	// releaseCount counts the flow's requests that have ended since windowStart, and refusalCount those beyond maxLength.
	// The queue has not been empty in that time.
	windowStart                time.Time
	releaseCount, refusalCount int
	// maxLength is the result of the previous window.
	maxLength int
}

func getWaiter(element *list.Element) *waiter { return element.Value.(*waiter) }

// insertWaiter puts the keys of older batches first. If all batches advanced together, all could reach their timeout.
func (q *flowQueue) insertWaiter(added *waiter) *list.Element {
	if q.Len() == 0 {
		q.windowStart, q.releaseCount, q.refusalCount, q.maxLength = time.Now(), 0, 0, math.MaxInt
	}
	isLater := func(element *list.Element) bool {
		other := getWaiter(element)
		return other.suspended == nil && (added.suspended != nil || other.batchTime.After(added.batchTime))
	}
	if q.Len() == 0 || !isLater(q.Back()) {
		return q.PushBack(added)
	}
	next := q.Front()
	for !isLater(next) {
		next = next.Next()
	}
	return q.InsertBefore(added, next)
}

// estimateMaxLength returns the number of waiters that the flow's recent rate admits within maxExpectedWait. It measures
// that rate for half of this time, because a shorter window would take a brief stall for an overload.
// With isShared, the result shrinks by the fraction that was refused, because the other requests pay for a backlog until it has drained.
func (q *flowQueue) estimateMaxLength(isShared bool) int {
	if elapsed := time.Since(q.windowStart); elapsed >= maxExpectedWait/2 {
		length := int(time.Duration(q.releaseCount) * maxExpectedWait / elapsed)
		if isShared && q.refusalCount > 0 {
			length = length * q.releaseCount / (q.releaseCount + q.refusalCount)
		}
		q.windowStart, q.releaseCount, q.refusalCount, q.maxLength = time.Now(), 0, 0, length+1
	}
	return q.maxLength
}
