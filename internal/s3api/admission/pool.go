// Package admission bounds the requests that a gateway runs. Its pools are fair between access keys, and its Limiter
// lowers their limits while the nodes are overloaded (I19).
package admission

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// QueueTimeout bounds the wait for a slot. It exceeds evictionStallTime, so that a
	// request that arrives behind stalled clients outlasts them.
	QueueTimeout     = 5 * time.Second
	evictionInterval = 100 * time.Millisecond
	// Beyond its slots and its memory, a pool has a reserve of 1/reserveDivisor for the flows that hold little. A request
	// that makes progress is never evicted, so the long requests of one flow would otherwise exclude all others.
	reserveDivisor = 8
)

// ErrRefused means that a request got no slot.
var ErrRefused = errors.New("admission has refused the request")

// Holder is the request that holds a slot.
type Holder interface {
	// InterruptIfStalled ends a request whose client makes no progress, and reports whether it did.
	InterruptIfStalled() bool
}

// Flow identifies the requests that share one part of a pool. The keys of batch deletes are a flow of their own,
// so that they do not delay the other writes of their access key.
type Flow struct {
	AccessKeyID string
	IsBatch     bool
}

// PoolOptions configure a Pool.
type PoolOptions struct {
	// Name is the value of the metrics' label "class".
	Name                      string
	SlotCount, MaxQueueLength int
	CapacityBytes             int64
	// Unless MaxWait is zero, standing queues are cut. While that refuses new requests, so does a wait beyond
	// MaxWait. A closed loop that fits into the queue may thus wait until QueueTimeout.
	MaxWait time.Duration
	// A request counts toward the limit for at most ActiveTime. By then it is
	// waiting for its client or a failed peer, and must not hold up the others.
	ActiveTime time.Duration
}

// Pool bounds the requests in progress, the memory that they declare, and the number that wait. It is fair between
// flows: a free slot goes to the waiting flow that holds the fewest, and a full queue refuses the flow with the most waiters.
type Pool struct {
	PoolOptions
	slots   []Slot
	metrics *Metrics
	// refusals paces the answers to refused requests.
	refusals *rate.Limiter

	mutex sync.Mutex // guards the fields below, and those of each slot that precede its own mutex
	free  []*Slot
	// freeBytes is negative while the reserve is in use, or a request that exceeds the whole capacity runs alone.
	freeBytes int64
	// heldCounts and queues have no empty entries. heldBytes has the keys of heldCounts.
	heldCounts  map[Flow]int
	heldBytes   map[Flow]int64
	queues      map[Flow]*flowQueue
	queueLength int
	// queueOrder has the keys of queues, the least recently served first.
	queueOrder []Flow
	// limit bounds the length of active, which holds the slots that were assigned within ActiveTime, oldest first.
	limit  int
	active list.List
	// suspendedCounts, which has no empty entries, counts the slots between suspend and the end of resume.
	suspendedCounts map[Flow]int
	// resumptions wait for the limit, oldest first.
	resumptions []resumption
	// isExpiryScheduled and isEvictionScheduled are set while the respective timer runs.
	isExpiryScheduled, isEvictionScheduled bool
	demand                                 demandMeter
}

// flowQueue holds the waiter values of one flow, in the order of their batchTime and then of their arrival.
type flowQueue struct {
	list.List
	queueCut
}

// insertWaiter puts the keys of older batches first. If all batches advanced together, all could reach their timeout.
func (q *flowQueue) insertWaiter(added waiter) *list.Element {
	isLater := func(element *list.Element) bool { return element.Value.(waiter).batchTime.After(added.batchTime) }
	if q.Len() == 0 || !isLater(q.Back()) {
		return q.PushBack(added)
	}
	next := q.Front()
	for !isLater(next) {
		next = next.Next()
	}
	return q.InsertBefore(added, next)
}

// ReadmissionTime is the batchTime that precedes all others. It spares a request a second pass through its flow's queue.
var ReadmissionTime = time.Time{}.Add(-1)

type waiter struct {
	byteCount   int64
	arrivalTime time.Time
	// batchTime is the start of the waiter's batch delete, ReadmissionTime or zero.
	batchTime time.Time
	// granted receives nil if the waiter is refused.
	granted chan *Slot
}

// Slot is the right to run one request.
type Slot struct {
	pool          *Pool
	flow          Flow
	byteCount     int64
	assignTime    time.Time
	activeElement *list.Element
	isSuspended   bool
	// mutex guards holder, so that a connection is never interrupted after its request has ended.
	mutex  sync.Mutex
	holder Holder
}

// NewPool returns a pool whose limit is options.SlotCount.
func NewPool(options PoolOptions, metrics *Metrics) *Pool {
	a := &Pool{
		PoolOptions: options, slots: make([]Slot, options.SlotCount+(options.SlotCount+reserveDivisor-1)/reserveDivisor), metrics: metrics,
		freeBytes: options.CapacityBytes, heldCounts: map[Flow]int{}, heldBytes: map[Flow]int64{}, queues: map[Flow]*flowQueue{}, limit: options.SlotCount,
	}
	a.refusals, a.suspendedCounts = newRefusalLimiter(), map[Flow]int{}
	for index := range a.slots {
		a.slots[index].pool = a
		a.free = append(a.free, &a.slots[index])
	}
	return a
}

// Acquire returns a slot that the caller must release, ErrRefused, or the error of ctx. Unless mayWait is set, it fails instead of waiting.
func (a *Pool) Acquire(ctx context.Context, flow Flow, batchTime time.Time, byteCount int64, mayWait bool) (*Slot, error) {
	a.mutex.Lock()
	now, flowCount := time.Now(), a.heldCounts[flow]+1
	if queue := a.queues[flow]; queue != nil {
		flowCount += queue.Len()
		if !flow.IsBatch && a.mustCutLocked(queue, flowCount, now) { // A cut would refuse the keys of the oldest batch too.
			mayWait, a.demand.peak.isShedding = false, true
			queue.recordShedding(now)
		}
	}
	a.demand.addRequest(flow.AccessKeyID, now, a.countRequestsLocked()+1, flowCount)
	isAdmitted := a.queueLength == 0 && a.hasRoomLocked(flow, byteCount) && a.isBelowLimitLocked(now)
	if !isAdmitted && mayWait {
		return a.unlockAndWait(ctx, flow, waiter{byteCount, now, batchTime, make(chan *Slot, 1)})
	}
	defer a.mutex.Unlock()
	if !isAdmitted {
		return nil, ErrRefused
	}
	return a.assignLocked(flow, byteCount, now), nil
}

// HasWaiters reports whether a request is queued.
func (a *Pool) HasWaiters() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queueLength > 0
}

func (a *Pool) countRunningLocked() int { return len(a.slots) - len(a.free) }

// countRequestsLocked counts the running and the waiting requests.
func (a *Pool) countRequestsLocked() int { return a.countRunningLocked() + a.queueLength }

// hasRoomLocked lets a flow use the reserve while it holds less than remains of it. So each flow leaves about half for the next.
func (a *Pool) hasRoomLocked(flow Flow, byteCount int64) bool {
	hasSlot := a.countRunningLocked() < a.SlotCount || a.heldCounts[flow] < len(a.free)
	hasMemory := byteCount <= a.freeBytes || a.heldBytes[flow]+byteCount <= a.freeBytes+a.CapacityBytes/reserveDivisor
	return a.countRunningLocked() == 0 || hasSlot && hasMemory
}

func (a *Pool) isBelowLimitLocked(now time.Time) bool {
	for a.active.Len() >= a.limit && a.getExpiryDelayLocked(now) <= 0 {
		a.active.Remove(a.active.Front())
	}
	return a.active.Len() < a.limit
}

// getExpiryDelayLocked returns the time for which the oldest active slot still counts toward the limit.
func (a *Pool) getExpiryDelayLocked(now time.Time) time.Duration {
	return a.ActiveTime - now.Sub(a.active.Front().Value.(*Slot).assignTime)
}

func (a *Pool) assignLocked(flow Flow, byteCount int64, now time.Time) *Slot {
	assigned := a.free[len(a.free)-1]
	assigned.flow, assigned.byteCount, assigned.assignTime, assigned.activeElement = flow, byteCount, now, a.active.PushBack(assigned)
	a.free, a.freeBytes = a.free[:len(a.free)-1], a.freeBytes-byteCount
	a.heldCounts[flow]++
	a.heldBytes[flow] += byteCount
	return assigned
}

func (a *Pool) unlockAndWait(ctx context.Context, flow Flow, added waiter) (*Slot, error) {
	if a.queues[flow] == nil {
		a.queues[flow], a.queueOrder = new(flowQueue), append(a.queueOrder, flow)
	}
	element := a.queues[flow].insertWaiter(added)
	if a.queueLength++; a.queueLength > a.MaxQueueLength {
		refusedFlow := flow
		for _, candidate := range a.queueOrder {
			if a.queues[candidate].Len() > a.queues[refusedFlow].Len() {
				refusedFlow = candidate
			}
		}
		if !refusedFlow.IsBatch {
			a.queues[refusedFlow].recordShedding(added.arrivalTime)
		}
		a.dequeueLocked(refusedFlow, a.queues[refusedFlow].Back()) <- nil
	}
	a.grantSlotsLocked()
	a.scheduleEvictionLocked()
	a.mutex.Unlock()

	a.metrics.queuedRequests.Inc()
	defer a.metrics.queuedRequests.Dec()
	var acquired *Slot
	select {
	case acquired = <-added.granted:
	case <-ctx.Done():
		acquired = a.leaveQueue(flow, element, added.granted)
	case <-time.After(QueueTimeout):
		acquired = a.leaveQueue(flow, element, added.granted)
	}
	if acquired != nil {
		return acquired, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, ErrRefused
}

// leaveQueue returns the slot that was granted meanwhile, or nil.
func (a *Pool) leaveQueue(flow Flow, element *list.Element, granted chan *Slot) *Slot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(granted) > 0 {
		return <-granted
	}
	a.dequeueLocked(flow, element)
	a.grantSlotsLocked()
	return nil
}

func (a *Pool) dequeueLocked(flow Flow, element *list.Element) chan *Slot {
	queue := a.queues[flow]
	if a.queueLength--; queue.Len() == 1 {
		delete(a.queues, flow)
		a.queueOrder = slices.DeleteFunc(a.queueOrder, func(other Flow) bool { return other == flow })
	}
	return queue.Remove(element).(waiter).granted
}

// scheduleEvictionLocked looks for stalled clients in every evictionInterval while requests wait.
func (a *Pool) scheduleEvictionLocked() {
	if a.queueLength > 0 {
		a.scheduleLocked(&a.isEvictionScheduled, evictionInterval, func() {
			a.evictStalledClientsLocked()
			a.scheduleEvictionLocked()
		})
	}
}

// evictStalledClientsLocked interrupts at most one stalled client for each waiting request.
func (a *Pool) evictStalledClientsLocked() {
	if a.active.Len() >= a.limit && a.countRunningLocked() < a.SlotCount {
		return // The requests wait for the limit, toward which a stalled client does not count.
	}
	for index, remainingCount := 0, a.queueLength; index < len(a.slots) && remainingCount > 0; index++ {
		if a.slots[index].evictIfStalled() {
			a.metrics.evictions.Inc()
			remainingCount--
		}
	}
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

// GetPool returns the pool that the slot belongs to.
func (s *Slot) GetPool() *Pool { return s.pool }

// GetFreeBytes returns the part of CapacityBytes that no slot holds.
func (a *Pool) GetFreeBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.freeBytes
}

// SetHolder makes the slot evictable.
func (s *Slot) SetHolder(holder Holder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder = holder
}

// Release returns the slot to its pool.
func (s *Slot) Release() {
	s.SetHolder(nil)
	a := s.pool
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.endSuspensionLocked()
	a.heldBytes[s.flow] -= s.byteCount
	if a.heldCounts[s.flow]--; a.heldCounts[s.flow] == 0 {
		delete(a.heldBytes, s.flow)
		delete(a.heldCounts, s.flow)
	}
	a.active.Remove(s.activeElement) // It ignores an element that has expired.
	a.free, a.freeBytes = append(a.free, s), a.freeBytes+s.byteCount
	a.grantSlotsLocked()
}

// SetLimit bounds the requests that started within ActiveTime. limit must be positive.
func (a *Pool) SetLimit(limit int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit = limit
	a.grantSlotsLocked()
}

// selectNextFlowLocked requires a waiter. While slots are free, flows compete only for the limit.
func (a *Pool) selectNextFlowLocked() Flow {
	if a.countRunningLocked() < a.SlotCount {
		return slices.MinFunc(a.queueOrder, func(left, right Flow) int { return a.countUnsuspendedLocked(left) - a.countUnsuspendedLocked(right) })
	}
	return slices.MinFunc(a.queueOrder, func(left, right Flow) int { return a.heldCounts[left] - a.heldCounts[right] })
}

// grantSlotsLocked stops at the first waiter that does not fit, so that small requests cannot starve a large one.
func (a *Pool) grantSlotsLocked() {
	for a.grantResumptionsLocked() && a.queueLength > 0 {
		now, flow := time.Now(), a.selectNextFlowLocked()
		element := a.queues[flow].Front()
		next := element.Value.(waiter)
		switch {
		case !a.hasRoomLocked(flow, next.byteCount):
			return
		case !a.isBelowLimitLocked(now):
			a.scheduleLocked(&a.isExpiryScheduled, a.getExpiryDelayLocked(now), a.grantSlotsLocked)
			return
		case a.MaxWait > 0 && now.Sub(next.arrivalTime) > a.MaxWait && a.queues[flow].sheddingTime.After(next.arrivalTime):
			a.dequeueLocked(flow, element) <- nil
		default:
			a.queueOrder = append(slices.DeleteFunc(a.queueOrder, func(other Flow) bool { return other == flow }), flow)
			a.dequeueLocked(flow, element) <- a.assignLocked(flow, next.byteCount, now)
		}
	}
}

// scheduleLocked calls run under the mutex after delay, unless isScheduled shows that a call is pending.
func (a *Pool) scheduleLocked(isScheduled *bool, delay time.Duration, run func()) {
	if *isScheduled {
		return
	}
	*isScheduled = true
	time.AfterFunc(delay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*isScheduled = false
		run()
	})
}
