package s3api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// queueTimeout bounds the wait for a slot. It exceeds evictionStallTime, so that a
	// request that arrives behind stalled clients outlasts them.
	queueTimeout     = 5 * time.Second
	evictionInterval = 100 * time.Millisecond
	// Beyond its slots and its memory, a pool has a reserve of 1/reserveDivisor for the flows that hold little. A request
	// that makes progress is never evicted, so the long requests of one flow would otherwise exclude all others.
	reserveDivisor = 8
)

// flowID identifies the requests that share one part of a pool. The keys of batch deletes are a flow of their own,
// so that they do not delay the other writes of their access key.
type flowID struct {
	accessKeyID string
	isBatch     bool
}

// poolOptions configure an admission.
type poolOptions struct {
	// name is the value of the metrics' label "class".
	name                      string
	slotCount, maxQueueLength int
	capacityBytes             int64
	// Unless maxWait is zero, standing queues are cut. While that refuses new requests, so does a wait beyond
	// maxWait. A closed loop that fits into the queue may thus wait until queueTimeout.
	maxWait time.Duration
	// A request counts toward the limit for at most activeTime. By then it is
	// waiting for its client or a failed peer, and must not hold up the others.
	activeTime time.Duration
}

// admission is a pool that bounds the requests in progress, the memory that they declare, and the number that wait. It is fair between
// flows: a free slot goes to the waiting flow that holds the fewest, and a full queue refuses the flow with the most waiters.
type admission struct {
	poolOptions
	slots   []slot
	metrics *metrics
	// refusals paces the answers to refused requests.
	refusals *rate.Limiter

	mutex sync.Mutex // guards the fields below, and those of each slot that precede its own mutex
	free  []*slot
	// freeBytes is negative while the reserve is in use, or a request that exceeds the whole capacity runs alone.
	freeBytes int64
	// heldCounts and queues have no empty entries. heldBytes has the keys of heldCounts.
	heldCounts  map[flowID]int
	heldBytes   map[flowID]int64
	queues      map[flowID]*flowQueue
	queueLength int
	// queueOrder has the keys of queues, the least recently served first.
	queueOrder []flowID
	// limit bounds the length of active, which holds the slots that were assigned within activeTime, oldest first.
	limit  int
	active list.List
	// suspendedCounts, which has no empty entries, counts the slots between suspend and the end of resume.
	suspendedCounts map[flowID]int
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

// readmissionTime is the batchTime that precedes all others. It spares a request a second pass through its flow's queue.
var readmissionTime = time.Time{}.Add(-1)

type waiter struct {
	byteCount   int64
	arrivalTime time.Time
	// batchTime is the start of the waiter's batch delete, readmissionTime or zero.
	batchTime time.Time
	// granted receives nil if the waiter is refused.
	granted chan *slot
}

// slot is the right to run one request.
type slot struct {
	admission     *admission
	flow          flowID
	byteCount     int64
	assignTime    time.Time
	activeElement *list.Element
	isSuspended   bool
	// mutex guards holder, so that a connection is never interrupted after its request has ended.
	mutex  sync.Mutex
	holder *clientStream
}

func newAdmission(options poolOptions, metrics *metrics) *admission {
	a := &admission{
		poolOptions: options, slots: make([]slot, options.slotCount+(options.slotCount+reserveDivisor-1)/reserveDivisor), metrics: metrics,
		freeBytes: options.capacityBytes, heldCounts: map[flowID]int{}, heldBytes: map[flowID]int64{}, queues: map[flowID]*flowQueue{}, limit: options.slotCount,
	}
	a.refusals, a.suspendedCounts = newRefusalLimiter(), map[flowID]int{}
	for index := range a.slots {
		a.slots[index].admission = a
		a.free = append(a.free, &a.slots[index])
	}
	return a
}

// acquire returns a slot that the caller must release, errSlowDown, or the error of ctx. Unless mayWait is set, it fails instead of waiting.
func (a *admission) acquire(ctx context.Context, flow flowID, batchTime time.Time, byteCount int64, mayWait bool) (*slot, error) {
	a.mutex.Lock()
	now, flowCount := time.Now(), a.heldCounts[flow]+1
	if queue := a.queues[flow]; queue != nil {
		flowCount += queue.Len()
		if !flow.isBatch && a.mustCutLocked(queue, flowCount, now) { // A cut would refuse the keys of the oldest batch too.
			mayWait, a.demand.peak.isShedding = false, true
			queue.recordShedding(now)
		}
	}
	a.demand.addRequest(flow.accessKeyID, now, a.countRequestsLocked()+1, flowCount)
	isAdmitted := a.queueLength == 0 && a.hasRoomLocked(flow, byteCount) && a.isBelowLimitLocked(now)
	if !isAdmitted && mayWait {
		return a.unlockAndWait(ctx, flow, waiter{byteCount, now, batchTime, make(chan *slot, 1)})
	}
	defer a.mutex.Unlock()
	if !isAdmitted {
		return nil, errSlowDown
	}
	return a.assignLocked(flow, byteCount, now), nil
}

func (a *admission) hasWaiters() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queueLength > 0
}

func (a *admission) countRunningLocked() int { return len(a.slots) - len(a.free) }

// countRequestsLocked counts the running and the waiting requests.
func (a *admission) countRequestsLocked() int { return a.countRunningLocked() + a.queueLength }

// hasRoomLocked lets a flow use the reserve while it holds less than remains of it. So each flow leaves about half for the next.
func (a *admission) hasRoomLocked(flow flowID, byteCount int64) bool {
	hasSlot := a.countRunningLocked() < a.slotCount || a.heldCounts[flow] < len(a.free)
	hasMemory := byteCount <= a.freeBytes || a.heldBytes[flow]+byteCount <= a.freeBytes+a.capacityBytes/reserveDivisor
	return a.countRunningLocked() == 0 || hasSlot && hasMemory
}

func (a *admission) isBelowLimitLocked(now time.Time) bool {
	for a.active.Len() >= a.limit && a.getExpiryDelayLocked(now) <= 0 {
		a.active.Remove(a.active.Front())
	}
	return a.active.Len() < a.limit
}

// getExpiryDelayLocked returns the time for which the oldest active slot still counts toward the limit.
func (a *admission) getExpiryDelayLocked(now time.Time) time.Duration {
	return a.activeTime - now.Sub(a.active.Front().Value.(*slot).assignTime)
}

func (a *admission) assignLocked(flow flowID, byteCount int64, now time.Time) *slot {
	assigned := a.free[len(a.free)-1]
	assigned.flow, assigned.byteCount, assigned.assignTime, assigned.activeElement = flow, byteCount, now, a.active.PushBack(assigned)
	a.free, a.freeBytes = a.free[:len(a.free)-1], a.freeBytes-byteCount
	a.heldCounts[flow]++
	a.heldBytes[flow] += byteCount
	return assigned
}

func (a *admission) unlockAndWait(ctx context.Context, flow flowID, added waiter) (*slot, error) {
	if a.queues[flow] == nil {
		a.queues[flow], a.queueOrder = new(flowQueue), append(a.queueOrder, flow)
	}
	element := a.queues[flow].insertWaiter(added)
	if a.queueLength++; a.queueLength > a.maxQueueLength {
		refusedFlow := flow
		for _, candidate := range a.queueOrder {
			if a.queues[candidate].Len() > a.queues[refusedFlow].Len() {
				refusedFlow = candidate
			}
		}
		if !refusedFlow.isBatch {
			a.queues[refusedFlow].recordShedding(added.arrivalTime)
		}
		a.dequeueLocked(refusedFlow, a.queues[refusedFlow].Back()) <- nil
	}
	a.grantSlotsLocked()
	a.scheduleEvictionLocked()
	a.mutex.Unlock()

	a.metrics.queuedRequests.Inc()
	defer a.metrics.queuedRequests.Dec()
	var acquired *slot
	select {
	case acquired = <-added.granted:
	case <-ctx.Done():
		acquired = a.leaveQueue(flow, element, added.granted)
	case <-time.After(queueTimeout):
		acquired = a.leaveQueue(flow, element, added.granted)
	}
	if acquired != nil {
		return acquired, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, errSlowDown
}

// leaveQueue returns the slot that was granted meanwhile, or nil.
func (a *admission) leaveQueue(flow flowID, element *list.Element, granted chan *slot) *slot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(granted) > 0 {
		return <-granted
	}
	a.dequeueLocked(flow, element)
	a.grantSlotsLocked()
	return nil
}

func (a *admission) dequeueLocked(flow flowID, element *list.Element) chan *slot {
	queue := a.queues[flow]
	if a.queueLength--; queue.Len() == 1 {
		delete(a.queues, flow)
		a.queueOrder = slices.DeleteFunc(a.queueOrder, func(other flowID) bool { return other == flow })
	}
	return queue.Remove(element).(waiter).granted
}

// scheduleEvictionLocked looks for stalled clients in every evictionInterval while requests wait.
func (a *admission) scheduleEvictionLocked() {
	if a.queueLength > 0 {
		a.scheduleLocked(&a.isEvictionScheduled, evictionInterval, func() {
			a.evictStalledClientsLocked()
			a.scheduleEvictionLocked()
		})
	}
}

// evictStalledClientsLocked interrupts at most one stalled client for each waiting request.
func (a *admission) evictStalledClientsLocked() {
	if a.active.Len() >= a.limit && a.countRunningLocked() < a.slotCount {
		return // The requests wait for the limit, toward which a stalled client does not count.
	}
	for index, remainingCount := 0, a.queueLength; index < len(a.slots) && remainingCount > 0; index++ {
		if a.slots[index].evictIfStalled() {
			a.metrics.evictions.Inc()
			remainingCount--
		}
	}
}

func (s *slot) evictIfStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || !s.holder.interruptIfStalled() {
		return false
	}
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
	a := s.admission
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

// setLimit bounds the requests that started within activeTime. limit must be positive.
func (a *admission) setLimit(limit int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit = limit
	a.grantSlotsLocked()
}

// selectNextFlowLocked requires a waiter. While slots are free, flows compete only for the limit.
func (a *admission) selectNextFlowLocked() flowID {
	if a.countRunningLocked() < a.slotCount {
		return slices.MinFunc(a.queueOrder, func(left, right flowID) int { return a.countUnsuspendedLocked(left) - a.countUnsuspendedLocked(right) })
	}
	return slices.MinFunc(a.queueOrder, func(left, right flowID) int { return a.heldCounts[left] - a.heldCounts[right] })
}

// grantSlotsLocked stops at the first waiter that does not fit, so that small requests cannot starve a large one.
func (a *admission) grantSlotsLocked() {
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
		case a.maxWait > 0 && now.Sub(next.arrivalTime) > a.maxWait && a.queues[flow].sheddingTime.After(next.arrivalTime):
			a.dequeueLocked(flow, element) <- nil
		default:
			a.queueOrder = append(slices.DeleteFunc(a.queueOrder, func(other flowID) bool { return other == flow }), flow)
			a.dequeueLocked(flow, element) <- a.assignLocked(flow, next.byteCount, now)
		}
	}
}

// scheduleLocked calls run under the mutex after delay, unless isScheduled shows that a call is pending.
func (a *admission) scheduleLocked(isScheduled *bool, delay time.Duration, run func()) {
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
